# one-way-shortage: the reset is late if one of three relays hears nothing

Status: open

**Found by** fresh simulator seeds, about one in 10,000. All packets to one of three relays are dropped, and it goes on sending. The `too_few_relays` reset misses its 5 s, mostly at a client with an RTT of 700 ms.
The one run that reached its reset was 35 ms late. The checker stops the others at 5.1 s.

**Cause,** from the traces and by reading. The relay's bytes keep its links from going silent before their deadline of 3.5 s. Its neighbors then use a second link to it, because `replace_neighbor_link` takes any byte for an answer.
That link closes 0.9 s later, and only then is there a shortage to report.

**Failed attempt.** An alternative link needed a pong from after the failure. The three seeds failed at the same times, so that reading was wrong. The traces suggest that the idle second link already is the one that the neighbor
uses, and the silence of the first says nothing about it. A fix would have one silent link take down all that lead to the same relay and have no later pong. That was not tried: one lost connection would then take a working relay
out of use, to gain a few tenths of a second in a reset.

**Test.** `seeds::known_issues::a_relay_among_three_that_hears_nothing_resets_a_long_path_within_5_seconds` in the simulator.
