# data-17: an ICMP error between connector and service resets a stream

Status: fixed

Found by a model tester of the connector.

**How it showed.** 0.5 s of ICMP host unreachable reset a stream that plain TCP kept.

**Cause.** The pump's check read `SO_ERROR`, which on Linux also returns soft errors that the connection survives.

**Fix.** `local_socket::check_connection` takes the error only if `poll` reports `POLLERR`.

**Failed attempts.** None.

**Test.** `networks::service_sockets::stream_survives_icmp_errors_from_the_service_host`, which fails with cdf109b.

**Rerun.** `connector/service_link_flap.py` holds with `fault=icmp` and `fault=link`.

**Cost.** That of data-1.
