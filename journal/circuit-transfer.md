# Circuits that survive a connector's upgrade

**Decision: the snapshot has each circuit's keys and counters, and the last relay moves the circuit to the successor's link. Only a circuit
that has lost a cell is built again.** No client takes part, so it works for those of earlier releases.

## Problem

The [handover](handover.md) ended every circuit. A build is 8 key generations and 18 agreements, 0.75 ms at [their measured cost](handshake-primitives.md), and 2.5 ms
with everything around them. The connector's part alone is about 4 s of one worker for 12,000 sessions. So no order of builds reaches 2 s, and the standbys cost as much again.

## Options

| Option | Handshakes, round trips | Verdict |
|---|---|---|
| Build again, idle sessions later | 4, 4 | It remains as the fallback |
| The same with a priority instead of the delay of 2.25 s | 4, 4 | Not built. It only helps while the CPUs are not the limit |
| The last relay keeps three hops, and the client extends again | 1, 1 | Not built. The connector's handshakes stay, and it needs new clients |
| Clients build to the standby before the handover | 4, 0 | Not built. The standby lacks the tokens, and new sessions would wait for the whole preparation |
| Hand over the links themselves | 0, 0 | Not built. TLS, credit and the order of paced records would all become a stored format |
| **Hand over the layers, and let the relay move the circuits** | 0, half of the last link's | Chosen |

## Results

12,000 sessions and 50 typists at one connector, with six relays, on six CPUs of a busy machine, in the `quick` profile. Three alternate runs each. Times are from the command, which took 0.6 to 0.8 s.

| | Before | After |
|---|---|---|
| `stream_resumed` at the client, p50 | 5.4 to 5.6 s | 1.5 s |
| The same, p99 | 6.7 to 7.6 s | 1.9 to 2.0 s |
| Hops built in 10 s | 54,000 to 60,000 | 600 to 1,000 |
| Keystroke p99 in the first 5 s | 0.56 to 0.72 s | **1.04 to 1.29 s** |

The event includes the spread of the `Break`s, for which data does not wait. No run lost a stream or a byte. A rollback to ce7f238e, and two upgrades from there, lost none either.

**Typists pay about 0.5 s.** They send while the predecessor is stopped, so they still build. They learn that only from the successor's refusal, and then share it with the idle sessions' reports. Pacing the transfers, with preferred subflows first,
gave 1.07 to 1.66 s against 1.25 to 1.76 on a busier machine, which is within the noise. Resumptions had a p99 of 2.1 to 2.4 s there with either. It stays because it bounds a round. Not tried: a relay could end a recently used circuit at once, without asking.

## Why it is safe

- **No nonce is used twice.** The predecessor seals nothing between the capture and its retirement. The successor takes a key only after that, and once.
- **No loss looks like tampering.** The relay sends its counts of cells on the old link, by lane and direction. Unless they equal the predecessor's, the circuit ends
  as it did before. Skipping the lost cells would need a retransmission on the same subflow, which the channels do not have.
- **No client gains access.** Its credential is checked again, under the lock that a later directory's sweep takes.
- **A rollback works.** The circuits are a separate section, which only a successor that asks for it gets.

Each session still has its one `Break`, since the connector cannot know at the restore whether a relay will transfer anything. Those of idle sessions are spread over 0.9 s.
Data does not wait for them.

## Every relay needs the successor's link

At full size, 10,500 of an upgrade's 253,000 interruptions were still `connector_link_lost`, and a relay transfers nothing then. By reading, there were two causes:

- A relay took a reset for a restart only if the old link had delivered a byte after the successor's dial. An idle link need not, since the handover follows within milliseconds. The successor's capability now says so.
- The successor counted its relays. After a relay's or a region's failure the predecessor has more than `relay_count`, so it was ready without some. It now waits for those names, and for 1 s instead of 0.5.

## Wrong guess

That a subflow's two counts of `Progress` messages were all of its state. The first reply after a transfer then acknowledged a message from long before, with a delay of zero. The client
took its age for the RTT, and after three upgrades left its preferred path as slower. The snapshot now has that age.
