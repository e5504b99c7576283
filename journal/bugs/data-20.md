# data-20: `nohup weir connect` is cut by SIGHUP, with no message

Status: fixed

Found by a model tester of the client.

**How it showed.** SIGHUP ended an upload under `nohup` with status 1, and with no message or offset.

**Cause.** The command installed a SIGHUP handler for ssh's exit, which replaced the inherited `SIG_IGN`. After the grace period it exited without the stream's report.

**Fix.** An ignored SIGHUP stays ignored. Otherwise the command resets its stream after the grace period, and prints the report with `confirmed_offset`. Outside Linux it cannot reset a socket that its threads are using, and prints `confirmed_offset=unknown`.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_ignores_a_hangup_under_nohup_and_otherwise_reports_its_offset`, which fails with cdf109b.

**Rerun.** `client/connect_cut_by_ignored_hangup.py` holds.

**Cost.** After SIGHUP the command runs until the data before its reset has been delivered.
