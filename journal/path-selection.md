# Paths that stay short, and standbys that share a region

**Decision.** A path's cost is an ordered tuple of risks, and then its expected delay, with the impairments that relays
publish. A session keeps the shortest path, a second that shares no relay with it, and a third if those two share a relay
or a region, or lose packets. The second is short and not far, because hedges run on it (`subflows.md`). Costs used to be
durations with invented penalties, whose sums could rank a failed relay above a distant one. The rest of this file is
about the earlier design, with one standby in another region.

**Result:** a session reviews its path at growing intervals and moves when a clearly shorter one exists. After a
failover into the region of a silent relay, a new circuit races the standby.

## The problem

The first run on separate machines had 15 relays in 3 regions, 6,000 clients and 36,600 streams. The median path was the
best one, but the 99th percentile was 24 times as long, 192 ms against 8, and it stayed so for the whole run. Cutting off
one region lost 1,500 streams although other paths existed. Neither had shown in 100,000 simulator seeds, which draw at
most 7 relays and fail one at a time.

**Long paths.** A path was chosen once. The only later choice was between the active circuit and its standby, and the
standby avoids the active path's regions on purpose. That pair happens to repair a relay crash: the session moves to the
far standby, the next standby avoids the far region, and so it is the near one and wins. It does not repair a first
circuit that left through a random entry relay before the regions were measured. That path ends in the site's region,
so its standby avoids exactly the region that both should use.

**Lost streams.** My first guess was the load generator, which was seconds late at that moment. The simulator showed a
real cause. A client's second entry is in its second-nearest region, and that can be the site's region. Then one outage
takes both circuits. The active one is reported after 2.2 s, and the session activates the standby. The standby's link
is idle, with a heartbeat every 25 s, so it is declared silent only 1.7 s after that, and 0.6 s remain to dial and build.

## Options

The simulator test `paths::session_survives_a_region_outage_and_returns_afterwards` was run with 20 seeds for each of its
6 pairs of client region and failed region, with one change disabled at a time. "Far" counts sessions that were more
than 20% above their first path 3 minutes after the region had returned.

| Build | Lost of 120 | Far of 120 |
|---|---|---|
| All three changes | 0 | 0 |
| Without the review | 0 | 21 |
| Without the race | 7 | 0 |
| Without the cost for a suspect region | 0 | 0 |

1. **The review** asks the nearest entry for statuses and runs ordinary path selection. The interval doubles from 2 s to
   15 minutes, and statuses are reused for 30 s, so a long session pays for one query every 8 to 15 minutes. A path over the
   same regions never counts as shorter, since its estimate differs only by noise. The circuit that the session leaves
   becomes the standby if it shares no region, so a return after a failover costs one build and not two.
2. **The race** starts when an `Activate` is 200 ms overdue, the break was caused by silence, and the standby crosses
   the silent relay's region. Without the last two conditions, every session on a killed relay would build at once
   whenever the storm delays the answers, which is the collapse in `scale.md`.
3. **The cost for a suspect region** steers an interrupted session's build away from the other relays of a failed
   relay's region. It gained nothing here, because with 20 relays each entry already knows that they are unreachable.
   It is kept for larger networks, where an entry has a link to only one relay of a far region.

Not built:

- **Fast heartbeats on the standby's link** would find the dead standby in time, but double the idle traffic of a client
  with an open stream, which is 25 MB a day.
- **Choosing the second entry per site**, outside the site's region, needs up to one link for each site in use.

## Two more causes, found at full size

With the review in place, a run with 60 relays still had a 99th percentile of 15 to 24 times the best path, with no
fault and no interruption. The values were few and exact: 13.3 for clients in Virginia, which is a detour through
Oregon, and none at all for clients in Mumbai. So they came from single connectors and not from clients.

- **A connector measured the regions once, with one sample each, and then waited 5 minutes.** All nodes started together,
  so its own region could be missing or slow in that sample, and it attached to far relays only. Now each region gets two
  samples, and a round is repeated after 2, 8 and 32 s while a region is missing. The cause was inferred from the values;
  the connectors' attachments were not logged.
- **The second entry relay stayed where the first, blind dial had gone.** Traces of lost sessions showed clients in
  London with standbys through Sydney. Only the nearest entry was ever improved. Now a region that is clearly nearer than
  the farther entry is dialed too.

With both, the 99th percentile in the next full run was 1.20 times the best path.

## Standbys that could have avoided the region

That run still lost 79 of 92,143 interrupted streams in a region outage. In each trace that I read, both circuits had
ended in the failed region, and the rebuild crawled through relays that the storm had saturated. Two rules made that
more common than it had to be:

- A connector's far relays were the nearest ones, so they were all in one region. A client from that region had no last
  relay outside the regions of its active path. Now one of them is in a third region.
- A shared region cost 1 s for each relay in it. Standbys took a 170 ms detour for a middle relay outside a region that
  their entry was in anyway. Now each region counts once.

The first change made the simulator test fail. With one far relay in each of two regions, both can be the client's own
entries, which cost 5 s as later hops. The rebuild then preferred the failed region, at 1 s, twice in a row. So the cost
for a suspect region, which had gained nothing above, is now 10 s and necessary.

## Moving off busy relays

I first left this out. Statuses are refreshed by all clients at once after a failure, which is also when relays are
busiest, so moves would feed the storm. But 85 s after the outage had ended, the six relays with the longest queues were
all in the region that had taken over, at 70 to 97% of a core. Their paths were within 20% of the best, so no review
moved them, and the rolling restart that followed caused 19,477 needless interruptions.

Now a session with bulk traffic is also reviewed every 30 to 60 s, never within 30 s of an activation. Half of the time it
may move from a middle or last relay at 70% load or more to a path that is 20 points lower and about as short. The entry
relay does not change, and load is CPU and memory only, so a relay whose network port is full first looks idle.

In the next run the rolling restart caused 10,968 such interruptions, and the region outage lost 7 streams of 86,939. That
run had the changes of both sections and other hosts, so neither gain is isolated.
