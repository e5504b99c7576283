# state-33: ditto marks and title rows still make `sync` revoke listed technicians

Status: fixed

Found by a model tester of the fixes.

**How it showed.** Adjacent ditto marks, marks after a quoted comma, and two kinds of title row each revoked or ungrouped listed people.

**Cause.** Adjacent marks form one field on one line. The check of [state-6](state-6.md) split quoted commas. A title with `Group:` outranked the header, and `Technician` was never a rival header.

**Fix.** A short row with a field that starts and ends with the delimiter is refused. Lines are split with their closed quotes. A label ranks last, and a job title that occurs once below `User` makes the header ambiguous.

**Failed attempts.** None.

**Test.** Cases of `csv_file::tests` of weir-controller.

**Rerun.** The tester's `staff_list_cases.py mode=misread` holds.

**Cost.** Such an ambiguous file needs `--name-column`.
