# operator-4: a laptop with a lost directory refuses every later one

Status: fixed

Found by a model tester.

**How it showed.** Every server lost a change that a laptop had received. The laptop never learned the relays' new keys, or logged 185,000 refusals in 25 s.

**Cause.** Relays and controllers sent a delta from a version that they had never had, and the client asked for the same again.

**Fix.** After a delta with a wrong hash, it asks a relay or a controller for the whole directory. The first fix missed the renewal, which is how a laptop learns of new relay keys: its next one now asks for the whole.

**Cost.** A relay can make a client fetch that.

**Test.** `routing::a_client_replaces_a_directory_that_a_restoration_has_lost` of the simulator, and `renewal::client_whose_directory_a_restoration_has_lost_fetches_a_whole_one`.
