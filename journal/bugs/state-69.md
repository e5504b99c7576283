# state-69: a replica without `controller.database` serves from its own SQLite file

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** In `separate_databases.py`, one of two replicas restarted without the setting, and `status` said `ready`. A revocation through that replica was missing from the other's audit log, and the merge voided an unused token.

**Cause.** A new SQLite file counts as the documented start from `network-key` alone. Each replica then takes the other's directories for evidence of a restoration.

**Fix.** A replica that starts on PostgreSQL creates `uses-postgresql` in its state directory. With that file and without `controller.database`, it refuses to start, before it creates a SQLite file. A start with an explicit `sqlite://` URL removes the marker.

That left a replica on a new disk, which has only `network-key`, exactly like the documented recovery from a lost database. So a start now creates no database at all, neither a SQLite file nor the tables of PostgreSQL. `init` does, and the new `weir admin recover`. The marker stays for a `controller.db` that is left from before a move to PostgreSQL.

**Test.** `replicas::replica_creates_no_database_by_itself` of weir-controller.

**Cost.** A recovery from `network-key` alone needs one more command.
