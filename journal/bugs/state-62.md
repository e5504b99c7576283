# state-62: a subtotal between two ditto marks hides the rows around it

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A list had two ditto marks, with rows and `Total: 3` or a nameless row between them. `sync` and `invite --csv` succeeded and skipped those rows.

**Cause.** The fix of [state-60](state-60.md) let any invalid line inside a quoted field excuse all the valid ones.

**Fix.** Only the first and the last line excuse each other, and never a full row with another name.

**Failed attempts.** None.

**Test.** `invalid_line_between_stray_quotes_hides_no_row` of weir-controller's `csv_quotes`, which fails without the fix.

**Rerun.** `cases.py case=hidden_rows` holds, also with `variant=bad_row` and with `command=invite`. `generated_lists.py` gives the same counts before and after: it refuses all 997 damaged lists, and 17 of 503 well-formed ones.

**Cost.** A note is refused again if one of its middle lines looks like a row.
