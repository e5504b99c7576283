# interface-40: with an embedded client, `weir connect <FILE | head -1` hangs

Status: fixed

Found by a model tester of the clients and connectors. The fix of [data-50](data-50.md) caused it.

**How it showed.** Without a running client, the command exited 32 to 61 s after its output had closed.

**Cause.** After any error, the command waited until the service had read the input that the embedded client held, or until the flush timeout.

**Fix.** That wait remains for the input of a socket's peer. If only a write to a pipe or a file has failed, it lasts at most 2 s. The command then resets the stream, and its error has `confirmed_offset`.

**Failed attempts.** Waiting only if the client had the whole input, so that no complete input is cut. The client accepts megabytes, so files of 200 kB to 3 MB still hung.

**Test.** `interfaces::commands::embedded_client_exits_and_reports_its_offset_if_the_output_closes_with_input_unread`, which fails without the fix.

**Rerun.** The tester's script is lost. A new one sends 1 kB to 100 MB to services that echo, discard, read slowly or never read. 11 of 36 pipelines still ran after 8 s before the fix, and all ended within 2.6 s after it.

**Cost.** After the output has closed, a slow service gets only the input that it accepts within 2 s, where a running client goes on delivering what it holds.
