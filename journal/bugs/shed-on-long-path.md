# shed-on-long-path: one refused build on a long path refuses a stream as busy

Status: fixed

Simulator seed 920047026. A relay that was starting refused a session's first build, at an RTT of 700 ms. Four opens arrived during the second build, and the oldest was refused as `busy`.

**Cause.** After any `Busy`, a session shed opens that had waited 1.5 s for its first circuit. There a build alone takes 2.8 s.

**Fix.** The wait is at least the time of two builds at the link's lowest RTT. Paths below 190 ms are unchanged.

**Test.** `seeds::one_refused_build_on_a_long_path_sheds_no_open` in the simulator.
