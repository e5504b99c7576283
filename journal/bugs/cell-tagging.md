# cell-tagging: two relays can mark a cell without ending its circuit

Status: specified behavior, not fixed

Found by a model reading the design.

**How it shows.** One relay flips a bit of a cell, and a later one flips it back. The cell arrives as it was sent, so the circuit continues, and the two learn that they share it. If nobody flips it back, the circuit ends, and no end learns which relay did it.

**Cause.** A relay's layer is a stream cipher. Only the endpoints' layer, and a message to a relay, is authenticated ([layer-cipher.md](../layer-cipher.md)).

**Why it stays.** No altered byte is delivered, since the receiving endpoint verifies the cell as it finally arrives. The two relays could match the circuit by its timing too, and Weir is no anonymity network.

**Test.** In the simulator, which verifies every delivered byte, `integrity::a_bit_that_a_later_relay_flips_back_alters_no_delivered_byte` has each lane and direction. The other tests of that module flip each byte once.
