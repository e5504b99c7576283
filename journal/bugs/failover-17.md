# failover-17: a renewal on a slow disk resets all of a connector's streams

Status: fixed

Found by a model tester of admission.

**How it showed.** With 1.5 s for each fsync, a key rotation ended every stream of the connector.

**Cause.** The renewal made four fsync calls on the connector's event loop.

**Fix.** A blocking thread writes the files. A relay or connector uses its new credential before the write ends, so that a retirement does not find it with the old one.

**Failed attempts.** None.

**Test.** `renewal::connector_neither_writes_on_its_event_loop_nor_waits_for_the_write` of weir-controller, which fails without the fix.

**Rerun.** `admission/slow_disk_renewal.py` holds with 1.5 s and with 3 s for each fsync.

**Cost.** None expected; not measured.
