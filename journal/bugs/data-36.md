# data-36: a steady reader that also uploads loses the data before a reset

Status: fixed

**Found by.** A model tester of the fix for [data-13](data-13.md).

**Symptom.** An application that read 10 kB/s while another task uploaded got 128,904 of 250,000 bytes, as on cdf109b.

**Cause.** An application that was blocked in a write had a flush timeout of 2 s instead of 30 s, on the assumption that it could not be reading. Every uploader blocks once its peer has reset, and the kernel showed this reader's progress only after 11 s.

**Fix.** The timeout no longer depends on the application's writes.

**Test.** `data_that_precedes_a_reset_waits_for_a_reader_that_also_uploads`, and `a_reader_that_pauses_gets_all_data_at_any_upload_rate` in the simulator. Both failed before the fix.

**Rerun.** `flush_cases.py mode=duplex` gets all 250,000 bytes, also with `sender=application read_rate=20000`, `write_size=10` and `old_roles=client`. `streams/flush_outage.py`, `history/upgrade_data_before_reset.py`, `client/upgraded_stream_leaks.py` and `client/http_reset_never_arrives.py` hold.

**Cost.** A blocked writer whose socket is full of unread data gets the reset after 31 s instead of 3 s, so `flush_cases.py control=1` now exceeds its 10 s. [data-37](data-37.md) shows why both cannot hold.
