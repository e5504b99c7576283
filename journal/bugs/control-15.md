# control-15: a dump without `--if-exists` restores nothing

Status: fixed

Found by a model tester.

**How it showed.** psql stopped at a missing index or table after `weir admin recover`.

**Cause.** `recover` created neither the access tables nor those that later migrations drop.

**Fix.** It creates the first, and placeholders for the others, which the next start removes.

**Test.** `upgrade::dump_of_any_release_without_if_exists_loads_after_recover`.
