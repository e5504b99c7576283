# limits-4: streams that were fast grow an endpoint beyond its limit

Status: fixed

**Found by.** Model testers of streams and connector.

**Symptom.** A client grew by 713 MiB with a limit of 256, and a connector by 2,266 MiB with 1,024.

**Cause.** The budget counted a buffer's length and credit, and a buffer was trimmed only after 2 s without a byte.

**Fix.** Reservations cover both buffers' capacity, and a buffer grows only within its reservation. It is trimmed when 2 s of traffic would not fill it, or when the window has halved. A session's log frees its spare block too.

**Test.** `streams_that_continue_slowly_return_their_credit_and_buffer_capacity` failed before the fix. The simulator compares capacity with the reservation at every check.

**Rerun.** All four cases hold. `streams/slowed_readers.py` grew by 63 MiB of 256 with 64 streams, and by 124 of 1,024 with 167, as many as four shared CPUs started in its time. `streams/retained_buffers.py` grew by 19 of 64, and `connector/buffers_exceed_limit.py` by 10 of 32.

**Cost.** `reserved_bytes` is higher for 2 to 4 s after a burst. The partly filled blocks of a busy session's logs, up to 32 KiB per lane, and its incomplete incoming signals remain uncounted.
