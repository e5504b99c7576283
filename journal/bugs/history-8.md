# history-8: a successor that is offline for 15 minutes forgets its predecessor

Status: fixed

Found by a model tester on real processes. With a lease of 8 hours, a client that first reached the connector 920 s after its start left the killed process's connections open.

**Cause.** It tried for the default lease, and then deleted the file.

**Fix.** The file has a line with the longest lease of the process's sessions and of their sites' services, and the successor tries for that long. Earlier releases skip the line, and their files mean 15 minutes.

**Test.** `failure::leases::a_killed_clients_successor_ends_its_streams_at_any_time_within_their_lease` in the simulator.
