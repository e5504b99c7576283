# reply-stops-copies: short replies stopped a typist's copies on a lossy long link

Status: fixed

**Found by** a model developer, who compared 0.3.0 with the newest code on the simulator's access links.

**How it showed.** On 2 Mbit/s with an RTT of 700 ms and 0.5% loss, a typist also fetched 30 kB every 2.4 s. The added p99 was 100 to 120 ms in 0.3.0, and 600 to 660 after
[confirmed competition](../confirmed-competition.md). No benchmark had that case: each had a transfer beside the typist.

**Cause.** A session sends no copies while its transfer gets under 24 kB/s behind a queue of 15 ms. The replies counted as such a transfer, and 15 ms are under three packets on that link.

**Fix.** That queue must also be a quarter of the path's RTT.

Simulator. The first column has the median of eight seeds, and the router's have means of eight with 20 clients on 2 Mbit/s. The last counts seeds of [small writes](small-writes.md) at 128 kbit/s.

| Rule | The typist's added p99, ms | Goodput in % and keystroke p99 in ms, queue of 200 ms | Queue of 60 ms | Seeds of 192 with an interruption |
|---|---|---|---|---|
| Before | 613 | 86, 392 | 88, 324 | 9 |
| Deleted | 37 | 85, 295 | **71**, 255 | Not run |
| Only the bulk lane counts as a transfer | 37 | 89, 291 | 83, 361 | **26** |
| **A quarter of the RTT** | 37 | 87, 345 | 86, 342 | 10 |

**Test.** `rate_control::access_link::replies_on_a_lossy_long_path_leave_a_typist_its_copies`.
