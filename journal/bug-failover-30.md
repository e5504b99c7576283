# failover-30: a restart of all relays on starved CPUs loses streams

Status: open

Found by a model tester with `scenarios/restart-storm.toml --variant seventh`.

**Cause, by reading.** A client held its sessions for only 8 s, and a connector only while clients kept returning less than 1 s apart.

**Change.** [The rule for resets](bug-failover-1.md) removes both limits. Whether that ends the losses is not shown.

**Rerun.** The scenario did not finish on four CPUs. With 1,500 clients and 5% of a CPU for each relay, neither the old nor the new code had an error, in one run each. There is no quick test.
