# data-64: `weir connect` outlives its parent while the service is silent

Status: partly fixed

Found by a model tester of the clients.

**How it showed.** The parent closed its pipes or its Unix socket, and the service ignored the EOF. After 200 s the command still ran and held its `max_streams` slot. cdf109b does the same.

**Cause.** Only a write showed that the output had no reader.

**Fix.** Once the input has ended and is confirmed, the command polls its output. It resets the stream after the reader timeout of 30 s to 2 minutes, so that a service can still read the input and close cleanly. Windows has no such poll.

**Remainder.** A command whose input is still open keeps its stream, as a TCP socket does after `shutdown(SHUT_RD)`. That breaks the sentence that the finder tested, "If an output pipe closes, the stream is reset", which came with [interface-40](interface-40.md) and has been narrowed since. cdf109b's docs do not have it.

A parent that will never write again and one that pauses its upload look the same until the next write: the output has no reader, and the input is open and empty. So any timeout would cut an upload that cdf109b delivers, such as a `tail -f` to a service that never replies. The upload has priority.

**Test.** `interfaces::commands::connect_resets_a_silent_stream_whose_parent_has_closed_both_directions`, which fails without the fix. It also checks that a late reply and late input arrive. `commands::known_issues::connect_resets_a_silent_stream_whose_output_has_closed_while_its_input_is_open` is expected to fail.

**Rerun.** In the finder's script, the four commands with both directions closed end within 40 s. It still counts the two whose input is open as failures.

**Cost.** One `poll` a second after the input's end. A command whose output nobody reads now fails if its service takes longer than that timeout to close.
