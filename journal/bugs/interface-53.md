# interface-53: `add-admin --offline` issues a credential that is refused

Status: partly fixed

Found by a model, and reproduced by a model developer.

**How it showed.** For the name of a technician, a relay or a connector, or a reserved one, the command exited with 0. The controller then refused the credential. `init --name` also accepted a reserved name.

**Cause.** Only the credential's first use checked the name.

**Fix.** The command applies the same check to the database, which it neither creates nor migrates. If it cannot read the database, it uses the replica's copy of the directory, and says that the check is incomplete. That copy lacks the names that are only invited, and a start from `network-key` alone has no copy. Such a name still gets a credential that is refused, since the command must work without a database.

**Failed attempts.** Loading the name's whole record failed on the schemas of 05f4764 and cdf109b, so the query uses only the columns that every release has.

**Test.** `offline_admin_gets_no_name_that_the_controller_would_refuse`, `offline_admin_needs_no_database` and `init_refuses_a_reserved_admin_name` of weir-controller's `admin`, which fail without the fix.

**Rerun.** A new script shows the bug on real processes before the fix. It holds with SQLite and a running or stopped controller, with PostgreSQL, and on the databases of both earlier releases. With PostgreSQL stopped or frozen, it shows the remainder.

**Cost.** The command waits up to 30 s for a database that does not answer.

**With the [log](../control-log.md).** The replica's copy has the invited names too, which `admin::offline_admin_needs_no_database` checks. Only a machine with nothing but `network-key` remains.

**With only the key,** the command now presents the credential to a controller for up to 5 s, and deletes the file if that refuses the name: `admin::offline_admin_with_only_the_key_asks_a_controller_about_the_name`. With no controller either, nothing that the command can read has the names, and a recovery needs it just then. A name with a random suffix would always work, but `revoke NAME` would miss that credential. A list of names in `network-key` would not help either, since that file is copied to its safe before any name exists. `known_issues::offline_admin_gets_no_technicians_name_from_the_key_alone` is expected to fail.
