# review2-2: one refusal moves UDP flows to a silent address

Status: fixed

**Found by** a model tester, in the first fix of [clients-11](clients-11.md). A name had two addresses, and the second dropped datagrams without an error. A flow opened while the first one's server was down for 1 s. That socket got no reply for the 75 s that were watched, and every client's new flows none for 60 s.

**Cause.** One refusal counted as evidence for the next address, which had never replied.

**Fix.** The fallback is a trial, which starts with the first flow that takes it. One reply confirms it, and new flows then avoid the first address for a minute, as before. Without a reply it fails after 0.5 s: its flows end with their next datagram, and new ones take the first address again. Each further refusal doubles the trial, up to a minute, so flows return within about the length of the server's outage.

| Option | Verdict |
|---|---|
| No fallback | The simplest, but a name whose first address never listens stays unreachable. With IPv4 first that includes servers on IPv6 alone, which 0.3.0 reached |
| A trial of a fixed length | A short one makes a server that never replies lose datagrams each second. A long one is this bug |
| A first trial of 1 s | It races with a program's retry after 1 s. In one of four runs the tester's socket lost a third datagram, one more than the script allows |
| Count the trial from the refusal | A program that retries after 5 s would be refused five times in a row |
| Probe the first address | The connector would send datagrams that no program has sent |

**Cost.** A server that listens only on the second address and never replies loses the datagrams of 1 s after each trial, since a client opens a socket's flow at most once a second: seven times in the first 70 s, and then once a minute. That is derived, and not measured. An upgrade of the connector forgets running trials, so a flow that is then at a silent address stays there.

**Tests.** `networks::tun::flows::flows_return_from_a_silent_address_once_the_server_has_restarted`, and in weir-endpoint `targets::flow_addresses::tests` and `flow_outlasts_its_trial_only_after_a_reply`.
