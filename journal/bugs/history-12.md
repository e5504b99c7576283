# history-12: a site's firewall or proxy that closes all links for 8 s resets its streams

Status: a limit of the reset table

Shown by a model tester on real processes, and known before as site-proxy-reset. Eight seconds of RSTs at the site reset 4 of 4 streams as `connector_closed`.

**Why it stays.** The reset of a killed connector's streams is due within 5 s. Until the site returns, nothing leaves it in either case, so only the way in which its connections ended could separate the two:

| What relays receive | A killed connector | The site's network |
|---|---|---|
| FIN on every link | Its kernel closes sockets without unread data | A proxy restarts, or ends its tunnels |
| RST on every link | Its kernel closes sockets with unread data. Each has a ping after a stall of 0.5 s, as before the kernel ends a process for lack of memory | A firewall rejects the connections |

Each row has both causes, and behind a proxy the kill itself arrives as the proxy's close. Counting only FINs would save this script's streams, and lose the 5 s for the commonest death. A second process that announces the death needs the same network, and dies with a container or a service's control group. Neither was built.

**What was done.** [links-2](links-2.md) makes the 4 s hold behind a client's queue.

**Other separations that fail.** A kill closes all links at once, and a firewall each at its next ping. But a restarted proxy also closes all at once, and a kill whose FINs are lost shows at the next ping. A connector could tell its relays that it uses a proxy, so that they take each close for silence. A killed connector there would then keep its streams for their lease, which the table forbids.

**What holds.** `failure::ambiguity::a_stopped_proxy_of_the_site_looks_like_a_killed_connector` runs both cases on one seed. The relays and the client send records of the same sizes at the same times until the reset. After the proxy's return, both ends of each stream have a reset, and a new stream works.

**Test.** `failure::evidence::known_issues::streams_survive_8_seconds_of_closed_links_at_their_site` is expected to fail.
