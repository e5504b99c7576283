# data-27: frequent small writes collapse a session

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** 30 streams that wrote 40 bytes every 20 ms at an RTT of 600 ms got 5 kB/s, while the session sent 3.4 Mbit/s.

**Cause.** At 512 unanswered messages a subflow took no more data but stayed due. It sent empty `Progress` messages without end, which displaced the records that the answers named.

**Fix.** Such a subflow is not due for data until an answer comes.

**Test.** `frequent_small_writes_on_a_long_or_slow_path_keep_their_rate` is stuck when the fix is undone.

**Rerun.** `progress_flood.py` delivers every byte with its defaults, at 300 ms with 40 streams, upwards, at 1 Mbit/s, and at 128 kbit/s without a standby.

**Cost.** None expected. On a 128 kbit/s link, 512 messages still queue for about 8 s.
