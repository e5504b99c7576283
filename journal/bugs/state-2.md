# state-2: the documented restoration fails on a replacement server

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** psql stopped at the first `DROP`, and restored nothing.

**Cause.** `pg_dump --clean` lacked `--if-exists`.

**Fix.** The command has the option, and the page says how to restore an earlier dump.

**Failed attempts.** None.

**Test.** `operations::page_leads_from_nothing_to_a_network_and_maintains_it` now also runs the page's command on an empty database. It fails with cdf109b.

**Rerun.** `operator/restore_into_new_database.py` holds.

**Cost.** None.
