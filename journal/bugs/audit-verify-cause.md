# audit-verify-cause: `audit --verify` hides an edited block behind a storage error

Status: fixed

Found by a test that failed once under load.

**How it showed.** `edited_block_is_reported_and_stops_the_next_start` got "the controller cannot use its storage" in 11 of 118 runs on a busy machine.

**Cause.** The check first adds the log's newest entries to the audit table. If the background task had not done so yet, that step met the edited block, and only the later scan named the cause.

**Fix.** The error is translated once, around the whole check.

**Test.** `audit::edited_block_is_reported_while_the_table_lacks_its_entries`.
