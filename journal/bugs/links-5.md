# links-5: Weir kept a site's queue full after another program's upload

Status: fixed

**Found by** a model tester. Minutes after 15 s of CUBIC on a site's 1 Mbit/s, keystrokes still took 3 to 6 s at p99. Six downloads on
512 kbit/s filled the queue with no trigger.

**Cause.** Pings multiplied behind the queue, and the port took what they and its links held for a competitor's. There were
[two more causes](../port-competition.md#why-the-queue-stayed-full).

**Fix.** A link sends at most one ping per heartbeat interval. The port competes for 4 s at a time, and then yields for as long as the queue falls.

**Tests.** `link::table::silence_tests::a_queue_does_not_raise_the_rate_of_pings`, and in the simulator
`shared_port::a_sites_queue_is_short_10_seconds_after_another_programs_transfer` and `heartbeats_and_downloads_do_not_fill_the_long_queue_of_a_narrow_site`.

**Cost.** Beside CUBIC in a queue of 1 s, the site gets 27% of its link instead of 40%.
