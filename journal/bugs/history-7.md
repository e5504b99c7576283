# history-7: the next client ends only 32 killed processes

Status: fixed

Found by a model tester on real processes. After 40 or 60 `weir connect` commands were killed, `weir client` left 8 and 28 service connections open.

**Cause.** The state directory was read once, up to 32 files.

**Fix.** 32 now limits how many are in progress. Each file is deleted when its own connectors know, and the next takes its turn.

**Test.** `every_predecessor_gets_its_turn_while_one_keeps_waiting` in `weir-endpoint`.
