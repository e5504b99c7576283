# failover-27: a vanished service host is found after 938 s if data is in flight

Status: fixed

Found by a model tester of the connector.

**How it showed.** After one more byte to a host that had vanished, the stream stayed open for 938 s instead of 60.

**Cause.** Linux suspends keepalive while data is unacknowledged, and retransmits for 15 minutes.

**Fix.** The pump already checks a socket with unacknowledged data at least twice a second. That check now applies the socket's keepalive limits: 60 s of silence, with three unanswered retransmissions or probes. `TCP_USER_TIMEOUT` was not used, because it also ends the stream of a service that stops reading. `TCP_RTO_MAX_MS` keeps window probes 10 s apart. Before Linux 6.15 they back off to 120 s, so a host that vanishes behind a window that has long been closed is found after up to 6 minutes.

**Failed attempts.** None.

**Test.** `local_socket::tests::unacknowledged_data_times_out_only_if_the_peer_is_silent` covers a silent peer and one that does not read. It fails with the new check disabled.

**Rerun.** `connector/vanished_host_with_data.py` holds: the reset came after 60.0 s.

**Cost.** An outage of over 60 s between connector and service now ends busy streams, as it already ended idle ones.

**Later.** The timeout and its test were removed, since a stream must survive what plain TCP does. See [shrunken-window-outage](shrunken-window-outage.md).
