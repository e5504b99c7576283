# state-47: one inch mark in a fully quoted staff list makes `sync` revoke a listed technician

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** With the row `"ThinkPad 14"","York","bo","field"`, `sync --yes` revoked bo and invited `field`. With the cell between the name and the groups, bo lost all groups. The tester's fuzzer had 10 of 1,500 damaged lists misread.

**Cause.** The reader accepts any text, and joined two fields. [state-6](state-6.md), [state-33](state-33.md), [state-41](state-41.md) and [lead-quotes-before-names](lead-quotes-before-names.md) had each added a check for one pattern, and only fields with a line break were compared with their source.

**Fix.** `admin/csv_quotes.rs` replaces those checks with two that apply to every record. First, no malformed quote may decide where a field ends. What remains is well-formed, and can be misread only if both quotes of a field are stray. So, second, each combination of the fields that hold a delimiter or a line break is split again, and the record is refused if that gives a plausible row with another name or other groups.

A well-formed file can equal one with two stray quotes, so the second check has to judge plausibility. It takes a fragment for text if it has fewer fields than a row needs. It does so too if the fragment has no group that the file lists, and either lacks an `@` in a list of email addresses, or is a first line with a space after each quoted delimiter, or is a short row that closes the quote before its name.

**Failed attempts.** None. Refusing all that RFC 4180 forbids would refuse `14" screen` and `"Big" Al`, which move no boundary.

**Test.** `csv_quotes::tests` of weir-controller. `list_with_stray_quotes_is_read_as_typed_or_refused` tries every pair of 9 cells in every pair of positions, for every order of 4 columns, and `well_formed_list_is_read` does so for valid cells.

**Rerun.** Both cases of the tester's `unescaped_quote.py` hold, and `staff_list_fuzz.py` has none of 1,500 lists misread.

**Cost.** Some files that were read correctly by chance are refused, with their line: a quote that is never closed in the last line, a space before a quoted field with a delimiter, and a short row that a quoted `a,b` could shift.
