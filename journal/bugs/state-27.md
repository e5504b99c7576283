# state-27: a cleaned temporary directory cuts a controller off from PostgreSQL

Status: fixed

Found by a model tester's reading, and shown by a model tester of the operator's tools.

**How it showed.** Once its temporary files were removed, a controller never reconnected.

**Cause.** The driver reaches the server through a Unix socket in that directory.

**Fix.** The tunnel checks the path every 0.5 s, and moves to a new private directory if it is gone.

**Failed attempts.** None.

**Test.** `database::controller_reconnects_after_its_temporary_directory_is_removed` of weir-controller, which fails without the fix.

**Rerun.** `known_leads.py case=tunnel_socket` holds.

**Cost.** None.
