# control-6: an upgrade after a rollback deletes the commands in between

Status: fixed

Found by a model tester.

**How it showed.** The second upgrade lost every invitation since the rollback, and `audit --verify` failed.

**Cause.** The rollback leaves the log, which was preferred to the tables, and the tables were then emptied.

**Fix.** Before they are emptied, their audit rows are compared with the log. If the log lacks the last, they are merged as a branch from the first import. Refusing to start would have needed a manual step for every such upgrade. A tag or an unknown signed directory must authenticate them, or whoever can write to the database could add a token. Otherwise the controller keeps the tables and does not serve.

**Cost.** Commands from before the rollback return too.

**Test.** `upgrade::upgrade_after_a_rollback_keeps_the_commands_of_both_releases`, and `tables_that_nothing_authenticates_are_neither_merged_nor_deleted`.
