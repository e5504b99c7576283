# reports-7: the second name server overrides a first that takes over 0.5 s

Status: fixed

Found by a model tester.

**How it showed.** 20 of 20 lookups differed from those without the device.

**Cause.** The helper raced servers that the system treats as ordered.

**Fix.** Each of the helper's addresses forwards to one server, and the C library keeps its own order.

**Cost.** Four more sockets.

**Test.** `random_resolv_conf_gives_other_names_the_same_answers` in `networks::tun::resolvers`.
