# lead-early-upgrade: an unanswered upgrade with early data leaks its stream

Status: fixed

A model tester of the fixes gave the lead, and the test reproduced it.

**How it showed.** The service kept the connection after the application had closed and gone.

**Cause.** Early data waits for the 101, and the FIN waits behind it. The proxy stopped checking the socket once it had seen that FIN.

**Fix.** The checks go on, and a socket that has been reset, also in answer to a keepalive probe, resets the stream.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::unanswered_upgrade_with_early_data_ends_when_its_application_has_gone`, which fails without the fix. It covers a reset after the FIN, and not the probe, which takes over a minute.

**Rerun.** The lead has no script.

**Cost.** One check every 2 s for a half-closed request that awaits its response.
