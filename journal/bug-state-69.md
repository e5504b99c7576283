# state-69: a replica without `controller.database` serves from its own SQLite file

Status: open

Found by a model tester of the operator's tools.

**How it showed.** In `separate_databases.py`, one of two replicas restarted without the setting, and `status` said `ready`. A revocation through that replica was missing from the other's audit log, and the merge voided an unused token.

**Cause.** A new SQLite file counts as the documented start from `network-key` alone. Each replica then takes the other's directories for evidence of a restoration.

**No fix was tried.** Replicas know each other only through the database, and the same start is the recovery from a lost database.

**Test.** `known_issues::replica_without_its_database_setting_does_not_serve_beside_another` of weir-controller is an expected failure.
