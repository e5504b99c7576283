# interface-27: a refusal becomes a timeout during a large directory update

Status: partly fixed

**Found by** a model tester of the routing fixes. A stream to a service that was down got SOCKS5 code 5 after 12 s at 128 kbit/s, and code 6 after 30 s at 48 kbit/s. The fix of [data-5](bug-data-5.md) had caused it.

**Cause.** The refusal waited for the newest directory, and the open timeout discarded its reason.

**Fix.** The refusal keeps its reason, and further attempts at known connectors do not wait for the update. The final refusal still waits, by design: the update may add a replica that serves the stream.

**Test.** The simulator's `routing::a_refusal_keeps_its_reason_if_a_directory_update_outlasts_the_open` fails without the fix.

**Rerun.** The tester's `open_cases.py case=large_update rate=48000` now gets code 5 for each stream. It still fails, because that takes up to 30.6 s.

**Cost.** A refusal can take as long as the update, up to the open timeout.

The delay remains. `interface-27` of `tests/known-issues` shows it, and is expected to fail.
