# The brief's full size with protocol 3

## Questions

One machine of 32 cores holds the brief's counts, but only an eighth of its traffic, without wide-area delay, and all its hosts
share one scheduler. Its [stalls](stability.md) are a model of bad hosts. That leaves:

1. Does the damping that works against modelled stalls keep 60 relays calm at 8 Gbit/s on real virtual machines, where de75b2e
   had 73,489 interruptions before any fault?
2. Do leases, the connector's shared controller and default workers lose or stick any stream through the faults of
   `scenarios/jorvik.toml`, now with an upgrade of every connector and a site's outage of 60 s?
3. How far is keystroke p99 from plain TCP over the same hosts?

The smallest test bed for them is the scenario's 108 hosts with 512 cores. Six small hosts first answer whether the
scenario's firewall, access links and packet faults work on such machines at all, which has never been run.

## The first run, and a smaller question

The first run lost no stream, but saturated the hosts' networks at 6 Gbit/s, with the tunnels' CPU time at a plateau that did not
depend on the bytes. One machine has no such limit. So a fifth of the size, 22 hosts with 104 cores, should answer: which packets
fill a relay's host, and does de75b2e send fewer?
