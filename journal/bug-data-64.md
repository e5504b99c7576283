# data-64: `weir connect` outlives its parent while the service is silent

Status: fixed

Found by a model tester of the clients.

**How it showed.** The parent closed its pipes or its Unix socket, and the service ignored the EOF. After 200 s the command still ran and held its `max_streams` slot. cdf109b does the same.

**Cause.** Only a write showed that the output had no reader.

**Fix.** Once the input has ended and is confirmed, the command polls its output. It resets the stream after the reader timeout of 30 s to 2 minutes, so that a service can still read the input and close cleanly. Windows has no such poll.

A command whose input is still open keeps its stream, as a TCP socket does after `shutdown(SHUT_RD)`. Its parent is alive and may send more, which a reset would lose.

**Test.** `interfaces::commands::connect_resets_a_silent_stream_whose_parent_has_closed_both_directions`, which fails without the fix. It also checks that a late reply and late input arrive.

**Rerun.** In the finder's script, the four commands with both directions closed end within 40 s. It still counts the two whose input is open as failures.

**Cost.** One `poll` a second after the input's end. A command whose output nobody reads now fails if its service takes longer than that timeout to close.
