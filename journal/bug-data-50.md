# data-47: `weir connect` drops the input that precedes its peer's reset

Status: fixed

A model tester of the clients gave the lead.

**How it showed.** `weir connect` ran on a TCP socket, with no running client. The socket's peer wrote 250,000 bytes, had them acknowledged, and reset. A service that paused or read slowly got about 129,000. The data toward the command's own reader was lost only as in [data-46](bug-data-46.md).

**Cause.** The command exited once the client's kernel had the input. An embedded client then reset its streams, with the data that they still held.

**Fix.** After an error of its standard streams, a command with an embedded client resets its connection to that client and waits for the stream's end. That needs Linux, where a socket can be reset while a thread is blocked on it.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_delivers_the_input_before_a_reset_to_a_paused_service`, which fails without the fix.

**Rerun.** The cases of data-46 with an embedded client.

**Cost.** Such a command exits only when the service has the input or has stopped reading.
