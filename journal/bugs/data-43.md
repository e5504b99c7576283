# data-43: `weir connect` writes its messages into the stream

Status: fixed

Found by a model tester of the clients.

**How it showed.** With one TCP socket as all three standard streams, as under inetd, the application read `weir: stream_interrupted` among the service's bytes, and the status was 0. cdf109b writes only its final error there.

**Cause.** The reports of [interface-16](interface-16.md), and every error, go to standard error whatever that is.

**Fix.** Before the configuration is read, standard error is replaced by `/dev/null` if it is the socket that carries the stream, and the exit becomes a reset. The reset also no longer waits for the shutdown of an embedded client.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_writes_no_message_into_its_socket`, which fails without the fix.

**Rerun.** `connect_on_socket.py` holds.

**Cost.** In that setup, only the logs have the reason of a failure.
