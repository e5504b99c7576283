# widened-exemption: an old parked session became exempt from eviction again

Status: fixed

**Found by** a model's reading of the code, and confirmed in the simulator.

**Cause.** A parked session was recorded as interrupted again whenever its stream count changed. During a later outage's exemption, that extended the exempt
range back to the old failure, so a new stream was refused although sessions could be evicted.

**Fix.** An outage is recorded only when its session is parked.

**Test.** `failure::parking::a_stream_that_ends_in_an_old_parked_session_extends_no_later_exemption` in the simulator.
