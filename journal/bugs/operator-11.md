# Restoring a dump revived console sessions that had logged out

- **Found by** a model tester: login, `pg_dump`, logout, restoration.
- **Cause:** a logout only deleted a row that is in the dump and outside the log.
- **Fix:** the log and the sessions' database both count the logouts. Sessions are valid only while the database's count is not behind. Ending all sessions at each catch-up was simpler, but a restart would then end them too, and a list of ended sessions in the log has no bound.
- **Cost:** one small log entry for each logout. Restoring a backup that lacks a logout ends every session.
- **Test:** `restored_backup_does_not_revive_a_session_that_has_logged_out`.
