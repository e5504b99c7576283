# state-52: `sync` refuses a well-formed staff list with a two-line address

Status: fixed

Found by a model tester of the operator's tools. The fix of [state-47](state-47.md) caused it.

**How it showed.** One address of the lines `1 High St` and `York, UK` made `sync` refuse the whole list, so no leaver was revoked. 15 of 600 generated lists were refused, and none by cdf109b.

**Cause.** The ambiguity check split the address again, and took the record's own group, outside the quotes, as evidence of a hidden row.

**Fix.** In a record with the header's field count, a quoted field is not split if each of its delimiters is followed by a space or a line break, and it holds neither a listed group nor an `@`. A record whose own delimiters are followed by spaces has no such exemption.

**Failed attempts.** None.

**Test.** `address_or_note_of_several_lines_is_accepted` and two more cells in `well_formed_list_is_read`, in weir-controller's `csv_quotes`. Both fail without the fix.

**Rerun.** The tester's `multiline_address_refused.py` holds, and `well_formed_lists.py` reads 2,400 of 2,400 lists on four seeds. Both cases of state-6 hold.

**Cost.** Two stray quotes can now hide a row that alone in its file has spaces after its delimiters, if it has no email address and no group that another row has.
