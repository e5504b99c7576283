# laptop-16: the device captures the proxy that a PAC file names

Status: fixed

Found by a model tester.

**How it showed.** With that proxy inside a service's subnet, the client stayed offline for the 60 s of the test.

**Cause.** The excluded addresses were looked up on a timer of 300 s.

**Fix.** Each dial excludes its addresses, and waits up to 1 s until the helper has withdrawn their route. Binding the socket to the access link was rejected without a trial in Weir, because a strict `rp_filter` drops the replies.

**Cost.** A link through such a proxy that is older than the device is dialed again.

**Test.** `proxy_of_a_pac_file_is_dialed_outside_the_device_and_its_name_stays_captured` in `networks::tun::bypass`.
