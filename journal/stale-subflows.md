# Subflows of an address that the client has left

**Decision.** A connector destroys a subflow that the client's `Routing` stops naming, evicts a standby when a circuit
joins a full session, and does not hold a session for a subflow that was lost before the outage. The NAT test
(`stream_survives_a_forgetful_nat_and_a_new_address`, 12 copies at a time on a loaded machine) failed 6 of 48 runs
before, and 0 of 72 after.

## Problem

A client that changes its address cannot tear down its old circuits, and relays keep them for the roaming timeout. Each
change left two or three subflows at the connector. At eight, the connector refused every new circuit with
`identity_limit`, after the handshake had already told the client that the session lived. The client reported a
resumption and an interruption every 2 to 20 ms until the open timed out after 30 s. It looked like a test that was
sensitive to load; the client's log showed otherwise, and in the simulator ten changes 5 s apart stall the stream.

The same subflows counted as a path that might return, so the service of a client that was killed after an address
change got no reset within 5 s, in 6 of 6 simulated cases.

## Options

| Option | Result |
|---|---|
| Destroy every subflow that `Routing` does not name | Not built: a circuit can join before the `Routing` that names it arrives |
| Destroy those that the previous `Routing` named and this one does not | Kept. With eviction it passed all 6 cases at first. One failed after a change of timing: an idle session sends its `Routing` late |
| Evict on join | Kept as the bound, since a subflow may never be named. Reported subflows go first, then the oldest |
| Destroy suspect subflows when an outage starts | Not built: a standby that only lost a packet may be the one path left |
| Do not hold for a subflow that was reported before the outage | Kept. It fixes the idle case, and the subflow can still end the outage by answering |

## Found on the way

- With three relays, a dial that began during an outage was never replaced, because replacement started at four
  concurrent dials. A stream opened just after the network returned with a new address failed in 20 of 40 cases, and now
  in none.
- Streams that had closed and not yet sent `End` were outside `max_streams_per_identity`. A peer that acknowledged
  nothing held 130 against a limit of 16. The identity's memory account now counts a stream for as long as it holds memory.
