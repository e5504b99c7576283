# Parked sessions wait for a notification

**Decision: a query during an outage subscribes its link to the site, and the entry relay sends one notification when the
answer would differ. Until then the session neither builds nor asks.** In the simulator, 30 parked sessions start no hop and
no query in 90 s, and all resume 0.8 to 1.2 s after their site's link returns.

## Problem

While a site was cut off, each parked session built a circuit toward its connector at least every 30 s: 2,400 hops a second
for 14,000 sessions. Each client also asked for the site's statuses every 2 s, and woke every 50 ms to see whether a build was due.

## Options

| Option | Verdict |
|---|---|
| Stop the builds, and keep the queries | Not built. A query's answer is kilobytes of signed statuses, from 40,000 clients every 2 s, and the return waits 1 s on average |
| Back the queries off with the outage's age | Not built. After ten minutes the return would wait for minutes |
| The relay holds the query until something changes | Not built. A link has one query at a time, so lookups for other sites would wait behind it |
| The relay pushes the new answer | Not built. It saves a round trip, but an answer could then cross a query, and every subscriber would get kilobytes at the same instant |
| **One notification, and the client asks again** | Chosen. A relay keeps a digest and a set of links for each site, and compares the digest on each tick |

The digest covers what the reset rule and a build depend on: the connectors' processes, the relays that have or have lost them,
the unreachable relays, a shortage and the directory's version.

## Safeguards

- The client subscribes at every entry relay that it hears, so one relay cannot withhold the return.
- A relay that reaches none of the site's last relays may be behind a partition. Its subscription counts only if relays of two regions agree.
- While a row of the reset rule is running (a closed connector, a replica, a shortage), queries go on. Those rows end within 32 s.
- One subscribed link keeps the 1 s heartbeat, since nothing else would show that it has failed.
- A session without undelivered data asks up to 0.9 s after the notification.

## Not reached

- The first seconds of an outage still cost about 5 hops a session, until the statuses show that every relay has lost the connector.
- New streams to an offline site still poll for their 2 s. They could use the same subscription.
