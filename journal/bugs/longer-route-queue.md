# longer-route-queue: a site fills its own queue after its route has become longer

Status: fixed

**Found by** a model tester of links.

**How it showed.** After a site's one-way delay rose by 70 to 150 ms, Weir alone kept filling a queue of 200 ms until the run ended.

**Cause.** A trace showed two. The port competed with the constant delay for 12 s. After it had accepted the route, its round still came from the links' minimum RTT of 24 ms, and not the real 320. So it overshot and yielded about once a second.

**Fix.** A link's RTT is at least its lowest plus twice the route's delay. A delay that stays constant, without losses, while the port raises its rate by 40% is the route's. In the simulator, goodput after such a change rose from 77 and 72% to 86 and 85%, and keystroke p99 fell from 293 and 729 ms to 224 and 401. The site's share beside CUBIC did not fall. In three runs on real processes, the one-way keystroke p99 fell from 0.34 to 1.77 s to 0.22 or 0.23, and 4 Mbit/s carried 3.3 after 2.8 to 3.0.

**Test.** `shared_port::a_sites_queue_is_short_10_seconds_after_its_route_has_become_longer`.
