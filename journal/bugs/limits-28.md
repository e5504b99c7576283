# limits-28: a stream that full relays refuse waits 30 s and fails as `timeout`

Status: fixed

**Found by** a model's reading of the client, and confirmed with eight clients that filled three real relays of 4 MiB.

**Symptom.** Each client's next stream got SOCKS5 code 6 after 30 s. A client at an RTT of 700 ms also timed out when only the four nearest of twelve relays were full.

**Cause.** A relay's `buffer_limit` never became a stream's refusal, so the client repeated its build until the open timed out. The relay's penalty of 3 s ended between two builds, which therefore returned to it.

**Fix.** A node that refuses a new session as full is penalized for 20 s, and the next build follows at once. The refusal becomes final once builds have had only such nodes to choose from for 2 s, or 2 s after 16 builds (client/failures.rs). Sessions that have streams to resume keep trying.

**Failed attempts.** None.

**Test.** The simulator's `routing::a_stream_is_refused_if_every_path_has_a_full_relay` and `routing::a_stream_enters_at_another_region_if_the_nearest_relays_are_full` fail without the fix.

**Rerun.** The eight clients get code 1 and log `buffer_limit` after 2.7 to 4.5 s.

**Cost.** A stream no longer waits up to 30 s for a full relay to gain room.
