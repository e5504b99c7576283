# Staff lists: a schema instead of guesses

## Problem

`sync` makes the technicians match a CSV file, often from a nightly job with `--yes`, so a misread row grants a group or
revokes a person. The reader had grown from 144 to 687 lines of rules that looked for shifted rows, stray quotes and side
tables, and asked the controller which reading was plausible. Each stricter rule refused valid lists and was loosened again
(state-66, interface-59, state-72). Six bugs were open. It also ignored status columns: in five of five layouts of directory
exports, a disabled account kept its access and another got a token.

## Options

| Option | Result |
|---|---|
| More rules on the old reader | Not tried again. The history above is its result |
| RFC 4180 only: header in row 1, no line break in any field, every other column an error | Not built. It refuses report titles, postal addresses and every export with more than two columns, all of which the documentation accepted |
| A schema: each column has one role, and a file with two readings is refused until an option selects one | Chosen |

## The rules, and why

- **Equal field counts.** This one rule replaces the search for shifted rows. It costs the lists in which only some rows
  have a trailing delimiter, or omit their last fields. No spreadsheet writes those.
- **One column for names.** `user` beside `email` was read by a fixed preference. It cannot be told from a second table, so it
  needs `--name-column` unless both agree.
- **Line breaks in unrelated columns stay.** Addresses have them. Two stray quotes look the same, so such a record is refused if
  one of its lines also reads as another row. The first version of that check refused `"1 High St⏎York",UK,123` below
  `id,user,groups,...`; a short line now counts only if its name is inside the quotes. The check no longer depends on the
  current staff, which is what state-63 lacked.
- **Status.** Known titles with known values are honored. Honoring every title that contains `status` would revoke a person for
  `MFA status: Disabled`, so those, and any other column with a value such as `Suspended`, need an option. Okta's `STAGED`,
  `PROVISIONED` and `LOCKED_OUT` are deliberately unknown, since companies differ on them.
- **Footers.** `Confidential;` equals the row of a technician in no group. Requiring a group in every row would break lists
  that park people without one. A final row with only a word or a number is refused if the name is new. The first
  version also refused `bo,`, which two existing tests showed to be ordinary, so a lowercase word passes except among email addresses. In a list of one
  column of plain words nothing sets a footer apart, and only the limit on grants applies.
- **Two checks of the old kind remain, and only refuse:** a name with a leading space before another valid name (`Li, Cy,bo`),
  and a technician above the header, as in a sheet sorted with its header.
- **Grants.** `--yes` limits the names that gain a group, joiners included. A network's first list is exempt, because nothing
  exists to compare it with. A token that replaces an expired one is no grant: counting those would stop a nightly job, and its
  revocations, whenever enough people had not enrolled within a week.

## What an independent test changed

A model tester ran 41 spellings of an inactive row, and 32 kept their access. See [staff-list-signs](bugs/staff-list-signs.md).
The first rules knew a status only by a whole title or a whole value. A part of a title, or `Active` beside an unknown value,
now refuses the file. Honoring those was rejected, for the same reason as `MFA status`.

A model tester then got suspended people admitted with `Locked`, `Sign-in allowed`, a remark in free text, and statuses in other
languages. Such words now refuse the file too. Refusing every column of true and false was rejected: exports have many, such as
`Is manager`.
