# clients-16: `weir connect` prints no interruption before the service has accepted

Status: fixed

Found by a model tester.

**How it showed.** ssh was started just after the link had gone silent, and its terminal showed nothing for the 45 s of the outage.

**Cause.** The pump withheld such reports from the stream's owner, and the control API read them only after the acceptance.

**Fix.** An owner that learns of the acceptance in another way gets them, and the API follows them from the open on.

**Test.** `connect_reports_an_interruption_before_the_service_has_accepted` in `interfaces::commands`.
