# failover-16: streams are reset when a superseded credential expires

Status: fixed

Found by a model tester of admission, at 700 ms and with no fault.

**Cause.** A client kept the links and circuits of its old credential until relays and the connector closed them all.

**Fix.** After a renewal the client dials new links. Once one is admitted, the old links retire as a draining relay's would, so sessions move without an interruption.

**Test.** `renewal::stream_survives_renewal_and_the_expiry_of_every_old_credential` now also forbids an interruption for an expired credential. It found one before the fix.

**Rerun.** `admission/link_credential_expiry.py`: 0 of 24 streams ended.

**Cost.** Each renewal costs a client new links and circuits at once, instead of at the old credential's end.
