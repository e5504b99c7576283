# operator-10: Recovery's step 3 deletes the access record

Status: fixed

Found by a model tester.

**How it showed.** With a configured SQLite file, `controller.db*` also matched `controller.db.access`.

**Cause.** The manual's pattern.

**Fix.** The step names the three files.

**Test.** None.
