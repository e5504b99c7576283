# data-34: the owner's last writes are refused if the socket closes first

Status: open

Found by a model tester of the fixes.

**How it showed.** Under `hidepid`, 9 of 10 messages were lost that the only user wrote to a forward and closed while the client was paused for 0.3 s. Without `hidepid`, the same happens while another person has a process.

**Cause.** The kernel keeps no owner for a closed socket. Since [access-1](bug-access-1.md), a hidden `/proc` counts as having other people. This is exception X31.

**Fix.** None. The refusal is logged, and `allow_other_users` avoids it. The fix of access-1 stays, because without it another person can send to any service this way.

**Failed attempts.** None was built. A socket filter that holds back the FIN until the accept would keep the owner of a closed socket, but not of one that was reset.

**Test.** `data-34` of `tests/known-issues`, which is expected to fail.

**Rerun.** The script still fails.

**Cost.** None.
