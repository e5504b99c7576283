# A second login left a session that no logout ended

- **Found by** a model tester, in Chromium.
- **Cause:** the login replaced the cookie and kept its session, and the first tab's form key no longer matched.
- **Fix:** a login ends the session that it replaces. A logout needs no form key, since the check of its origin already refuses other sites.
- **Test:** `stale_tab_revokes_a_device_and_logs_out`, in Chromium.
