# data-12: data before a reset is dropped if the stream has not opened

Status: fixed

**Found by.** Model testers of history, client and streams.

**Symptom.** An application wrote and reset at once. The service got nothing, where plain TCP delivers.

**Cause.** The flush replaced the open's deadline with 0 s for an unsent stream, and with 2 s for an opening one.

**Fix.** The sender has no flush timer (see [data-13](data-13.md)). The stream opens within the usual timeout, delivers and is then reset. One that wrote nothing ends at once.

**Test.** `data_arrives_although_the_reset_precedes_the_open` failed before the fix.

**Rerun.** `history/reset_during_open.py`, `client/data_before_early_reset_lost.py` and `streams/early_reset.py side=application` (300 of 300) hold.

**Cost.** A request that its application has abandoned with a reset can still reach the service, for as long as an open may take.
