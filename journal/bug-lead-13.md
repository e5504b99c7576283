# lead 13: the controller's files, mass renewals and short credentials

Status: partly fixed

Found by reading, by a model tester of the operator's tools.

| Part | Result |
|---|---|
| A failed write of `published-directory` is not repeated | Fixed with [state-3](bug-state-3.md) |
| A stopped replica's `network-key` misses a rotation | Fixed as [state-26](bug-state-26.md) |
| Cleaning the temporary directory removes the tunnel's socket | Fixed as [state-27](bug-state-27.md) |
| A forced retirement with 40,000 clients needs more renewals than fit in the hold | Not reproduced or measured. Since [failover-15](bug-failover-15.md), a refused client counts as offline, which lengthens the hold. Renewals still take the write lock one at a time, so streams of clients that wait longer would be reset |
| A short `credential_lifetime` shortens the time without a controller | No fix is possible: only a controller can extend a credential, and an expired one must be refused. docs/configuration.md gives the share that remains |
