# state-24: a relative SQLite path follows the working directory

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A controller that restarted from another directory created an empty database, and became ready without its technicians and tokens.

**Cause.** `controller.database` was not among the paths that are resolved against the configuration file.

**Fix.** It is now. If the database exists only relative to the working directory, loading the configuration fails and asks for an absolute path, so that the upgrade does not start an empty one.

**Failed attempts.** None.

**Test.** `config::tests::sqlite_path_is_relative_to_the_file` of weir, which fails without the fix.

**Rerun.** `relative_database_path.py` holds.

**Cost.** A configuration that relied on the working directory needs an absolute path.
