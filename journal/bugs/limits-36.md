# limits-36: tests that need throughput fail beside the other tests

Status: partly fixed

Found by CI and a model developer.

**How it showed.** In four runs of the `networks` tests on a machine whose host withheld CPU time, `smbclient_survives_a_relay_kill` always hit smbclient's timeout of 20 s, and `windows_grow_on_a_satellite_link` took 51 to 63 s. `revocations_beside_enrollments` missed its deadline when the disk stalled.

**Cause.** Not traced, but both pass alone. Probably 32 deployments at once, each with up to six relays of eight workers, leave a transfer too little CPU time. The product's own part in that is [limits-27](limits-27.md), which is only partly fixed.

**Fix.** Only the tests changed. The first two run while no other deployment does, with the same limits and workloads. The PostgreSQL server of the two `database_traffic` tests runs with `fsync=off`, so their deadlines cover the link and no longer the disk.

**Test.** Each of the first two also has a copy, `..._under_cpu_load`, with the same limits, which runs beside one busy thread for each CPU. They replace a copy that ran beside the other tests and accepted any result. Heavier loads can still make the rate collapse, which is the product's open part.

**Cost.** None in CI, where they run on reserved CPUs beside the other tests.

**With the [margin](../stability.md).** Stalls that all paths share no longer move a transfer. In the simulator, with every node stalled a third of the time, the longest pause of a transfer fell from 2.7 to 1.0 s. The rate controller still takes a stall for a queue or a loss, and the two tests were not rerun under heavier load.

**With [scale-7](scale-7.md).** Two of its causes are the rate controller's: a repriced burst that stopped a link, and bursts that shrank with each pause of the receiver.
Both are fixed. The controller still takes any delay above 20 ms for a queue.
