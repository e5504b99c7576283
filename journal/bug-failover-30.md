# failover-30: a restart of all relays on starved CPUs loses streams

Status: open

Found by a model tester with `scenarios/restart-storm.toml --variant seventh`.

**Cause, by reading.** A client held its sessions for only 8 s, and a connector only while clients kept returning less than 1 s apart.

**Change.** [The rule for resets](bug-failover-1.md) removes both limits. The losses remain, and their cause is not known.

**Rerun.** The scenario lost 30 and 2 streams in two runs. The 30 were reset as `client_link_lost`. One later run each before and after the changes for
[failover-70](bug-failover-70.md) lost none. Those changes concern silent links, not crashes, so this is no fix.

**Test.** `failover-30` of `tests/known-issues`, which is expected to fail.
