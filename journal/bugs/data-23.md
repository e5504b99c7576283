# data-23: the first stream to a new host name is refused

Status: fixed

**Found by** a model tester of clients. At a 200 ms RTT, 8 of 8 first streams got SOCKS5 code 4.

**Cause.** The fetch after a miss ended at any byte from any relay, not at the answer.

**Fix.** `Client::fetch_directory` returns when relays have answered a query that was sent after the call. `status` and `doctor` also wait for an answer.

**Test.** `control_plane::outdated_clients::library_connects_to_a_host_that_its_cached_directory_lacks` fails with cdf109b, whose library refused a new name without a fetch (lead 9). It covers the lookup that every interface now shares. No test forces the former race.

**Rerun.** The tester's `new_host_refused.py` holds: 8 of 8.

**Cost.** Without a relay, a host that is not cached is refused as `network_unavailable` after 4 to 12 s, instead of as unknown after at most 3 s.
