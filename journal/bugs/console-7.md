# A double click on Revoke gave 404

- **Found by** a model tester, in Chromium.
- **Cause:** the browser shows the response to the second request, which found no device.
- **Fix:** if the audit log has that revocation, the request waits for the relays as the first did. The confirmation page refuses a device that does not exist.
- **Test:** `concurrent_revocations_of_a_device_or_a_person_both_succeed`, and `stale_tab_revokes_a_device_and_logs_out`, in Chromium.
