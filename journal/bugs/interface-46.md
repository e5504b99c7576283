# interface-46: `weir connect` cuts an upload without `confirmed_offset` when its output closes

Status: fixed

Found by a model tester of the client's fixes. cdf109b has it too.

**How it showed.** With separate sockets for input and output, 5 of 8 uploads were cut, and the only message was "cannot write standard output".

**Cause.** Only the timeout of [interface-40](interface-40.md) added the offset.

**Fix.** Every output error of an open stream has it, from the report or else from the last progress line.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_reports_its_offset_if_the_output_closes_before_the_input_ends`, which fails without the fix.

**Rerun.** The tester's `connect_two_sockets.py` holds.

**Cost.** None. A running client may deliver more than the offset after the command's exit.
