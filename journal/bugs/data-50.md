# data-50: `weir connect` drops the input that precedes its peer's reset

Status: fixed

Found by a model tester of the clients.

**How it showed.** `weir connect` ran on a TCP socket, with no running client. The socket's peer wrote 250,000 bytes, had them acknowledged, and reset. A service that paused or read slowly got about 129,000. With a running client, the same happened during an outage of 25 s, or if the service read 2 kB/s. The data toward the command's own reader was lost only as in [data-46](data-46.md).

**Cause.** The command exited once the client's kernel had the input. An embedded client then reset its streams, with the data that they still held. The command also gave up when the client had read nothing for a while, which an outage or a large window causes too.

**Fix.** After an error of its standard streams, a command with an embedded client resets its connection to that client and waits for the stream's end. That needs Linux, where a socket can be reset while a thread is blocked on it.

While the command still has input, it announces the reset with `POST /v1/resets`. The client starts the flush, so the connector, which sees the service's reads, decides when to give up.

**Failed attempts.** A timeout of 2 minutes in the command. A service that read 2 kB/s still lost 300,000 of 1,000,000 bytes. That timeout remains only if the client refuses the announcement.

**Test.** `interfaces::commands::connect_delivers_the_input_before_a_reset_to_a_paused_service` fails without the first part. `connect_leaves_the_timeout_for_unread_input_to_the_connector` checks the second.

**Rerun.** `embedded_connect_reset.py` holds, also with `size=1000` and `size=300000 rate_limit=8Mbit`, and so does `connect_reset_during_outage.py fault=outage`. The 45 cases of data-46 that can use an embedded client deliver all of 1,000,000 bytes.

**Cost.** A command with an embedded client exits only when the service has the input or has stopped reading. The control API has one more request.
