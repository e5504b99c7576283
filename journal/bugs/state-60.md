# state-60: two stray quotes hide a row that omits all its group columns

Status: fixed

Found by a model tester of the staff list fixes.

**How it showed.** 1 of 3,000 generated lists was misread. Its header had two group columns, one row started with `"away` and ended at its name, and the next started with a ditto mark. `sync --dry-run` omitted the first name.

**Cause.** `is_plausible_row` took so short a row for a fragment unless it had a listed group or a ditto mark ([state-54](state-54.md)). Wider generators showed that it also took a first line for the end of a cell, and ignored a line whose closing quote follows its name or a group.

**Fix.** A line with another name may omit its groups if it is the record's first, or if the record is short. A closing quote no longer makes a full row invalid. An address or a note is accepted more often, because a merely possible name counts only if the other lines are rows too.

Some damaged lists equal a well-formed one with a note, so the text cannot decide. `sync` therefore also refuses to revoke a technician whose name is in the name column of a line inside a quoted field.

**Failed attempts.** Counting every email address before a closing quote as a row refused notes that end with a colleague's address.

**Test.** Further cases in `quote_that_may_move_a_boundary_is_refused` and `address_or_note_of_several_lines_is_accepted` of weir-controller's `csv_quotes`, `staff::name_between_quotes_is_not_revoked` and `staff::row_of_only_a_name_between_quotes_is_not_revoked`. All four fail without the fix.

**Rerun.** The reported list is refused by a real `sync`, and the tester's `damaged_lists.py` has none of 3,000 misread. The parser alone, on generated lists:

| Lists | Before | After |
|---|---|---|
| 36,000 with two stray cells: misread | 48 | 0, and 0 of 60,000 others |
| 30,000 with stray quotes in any column: misread | Not run | 12, of which the check of revocations finds the lost name in 11 |
| 24,000 well-formed with awkward cells: refused | 124 | 71, of which 16 are new |

The twelfth has the row `bo"`, with no other field. The check has since been extended to such rows, and those lists were not run again.

**Cost.** A well-formed list is refused if it drops a technician whose name stands in a note or an address as it would in a row. `revoke` of that name ends the refusal. A list with such words costs one more request.
