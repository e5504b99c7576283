# tun-late-attempt: an attempt to connect outlives the device

Status: fixed

Found by a model reading the code.

**How it showed.** A `connect` that was pending when the helper ended got no answer.

**Cause.** The attempts' tasks ran on after the client had reset its sockets.

**Fix.** The client stops them first, and refuses their handshakes.

**Cost.** None.

**Test.** `no_socket_waits_for_a_device_that_has_gone` in `networks::tun::connections`.
