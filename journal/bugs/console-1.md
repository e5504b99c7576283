# One device's verdict was marked on another's session

- **Found by** a model tester, in Chromium.
- **Cause:** a session did not name its device.
- **Fix:** the connector's report names it, and a verdict marks only that device's session.
- **Test:** `verdict_marks_only_the_session_of_its_device`, and `each_session_names_its_device` in Chromium.
