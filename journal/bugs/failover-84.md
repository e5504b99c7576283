# failover-84: moving a real name resets a stream whose first write is a few zero bytes

Status: fixed

Found by a model tester of the clients and connectors. The fix of [data-49](data-49.md) caused it.

**How it showed.** A feed whose first write was `00 00`, to an application that sent nothing, was reset when its real name was removed.

**Cause.** The connector guessed from a stream's first bytes whether a pool would send further requests on it. It knew HTTP, TLS and the start of HTTP/2, so it reset what only looked like them, and kept every other pool, such as a database's, on the previous service.

**Fix.** The connector reads no payload. When a stream's name moves:

| Stream | Result |
|---|---|
| Its service has `keep_streams`, which is the default on the ports of SSH, Telnet, SMB, RTSP, RDP and VNC | It continues |
| Its application has finished sending | It continues |
| Only the service has sent data | It continues, and the application's first byte resets it undelivered |
| The service has not accepted it | It follows the name |
| Any other | It is reset |

| Option | Why not |
|---|---|
| Reset every stream of the name | SSH sessions and feeds pay for a rule that protects only pools |
| Reset none, as DNS does | A browser keeps a connection for as long as it uses it ([lead-moved-host](lead-moved-host.md)) |
| Reset only at the application's next byte | A pool loses a POST that it does not retry, whereas it notices the reset of an idle connection |
| Reset only on ports 80 and 443 | HTTP on another port would reach the wrong service by default. A needless reset is the lesser error |

**Failed attempts.** Comparing 9 bytes instead of the first write left the feed that had sent fewer.

**Test.** In `interfaces::names`: `stream_that_only_receives_outlives_its_host_until_its_application_sends`, whose first half was an expected failure, and `keep_streams_overrides_the_port`.

**Cost.** A session on another port, such as SSH on 2222 by a real name, is reset by a move unless its service sets `keep_streams`. So is a download whose application has not closed its sending direction, as before.
