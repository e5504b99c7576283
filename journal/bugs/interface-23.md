# interface-23: the browser guard delays a first message that is not HTTP by 3 s

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** A JSON message with ` /tmp` and 600 more bytes took 3 s through a forward. The fix of [data-19](data-19.md) caused it.

**Cause.** The scanner took any ` /` for the start of a path.

**Fix.** A first line is held only while it matches a request line: a method, a path without spaces, and the version.

**Failed attempts.** None.

**Test.** `browser::tests::long_first_line_is_held_only_if_it_can_be_a_request_line`, which fails without the fix.

**Rerun.** `proxy_edge_cases.py mode=held_message` holds, in 0.00 s.

**Cost.** None.
