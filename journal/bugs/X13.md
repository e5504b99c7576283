# X13: kernel socket buffers are outside the limits

Status: open

It is a documented exception. 200 clients that stop reading hold 8.0 MB in the sockets of a 4 MiB relay.

**Cause.** The kernel sizes each socket's buffers itself, and a peer decides how much it sends or leaves unread.

**Fix.** None was implemented. A strict bound needs fixed buffer sizes, reserved when a connection is admitted. Even 32 KiB for each
direction is ten times what an idle link reserves now, and a fixed size turns off the autotuning that long paths need. Charging the measured
memory afterwards would bound nothing. A client's directory update is now within a window (failover-10.md), which removes one ordinary
source.

**Tests.** `faults::full_relay::known_issues::kernel_socket_buffers_stay_within_the_limit` prints its result.

**Reruns.** The 9,900 stalled downloads of credit.md were not repeated.

**Cost.** None.
