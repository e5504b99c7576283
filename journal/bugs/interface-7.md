# interface-7: `client install` succeeds although no client runs

Status: fixed

Found by a model tester of the client.

**How it showed.** With the SOCKS5 port taken, it exited with 0.

**Cause.** A service manager reports success once the process exists.

**Fix.** The command waits up to 15 s for the client's status. With the control API off, it asks systemd after 2 s, and on other systems it cannot check.

**Failed attempts.** None.

**Test.** `settings::install_fails_if_the_client_does_not_start` of the interface tests. It fails with cdf109b.

**Rerun.** `client/install_reports_false_success.py` holds. Both use a mock `systemctl`.

**Cost.** The command takes as long as the client's start.
