# state-69: a replica without `controller.database` serves from its own SQLite file

Status: partly fixed

Found by a model tester of the operator's tools.

**How it showed.** In `separate_databases.py`, one of two replicas restarted without the setting, and `status` said `ready`. A revocation through that replica was missing from the other's audit log, and the merge voided an unused token.

**Cause.** A new SQLite file counts as the documented start from `network-key` alone. Each replica then takes the other's directories for evidence of a restoration.

**Fix.** A replica that starts on PostgreSQL creates `uses-postgresql` in its state directory. With that file and without `controller.database`, it refuses to start, before it creates a SQLite file. A start with an explicit `sqlite://` URL removes the marker.

**Still open.** A replica whose disk has never started on PostgreSQL with this release, such as a new one that lacks the setting from the outset. It has only `network-key`, exactly like the documented recovery from a lost database, and replicas know each other only through the database.

**Test.** `replicas::replica_that_lost_its_database_setting_refuses_to_start` of weir-controller, which was not itself run without the fix. `known_issues::replica_without_its_database_setting_does_not_serve_beside_another` now deletes the marker, and stays an expected failure.

**Rerun.** `separate_databases.py` fails without the fix and holds with it, as does `control=1`.

**Cost.** One empty file, which a deliberate move from PostgreSQL to the default SQLite file must delete.
