# interface-3: a running client stays revoked after a new enrollment

Status: fixed

**Found by** model testers of client and admission. Commands failed for minutes, and with `--replace` until a restart.

**Cause.** The identity was read only every 150 to 300 s, and one with another name was ignored.

**Fix.** A client reads it when it is used without a link, and for `status` and `doctor`. `weir enroll` triggers that, or says to restart the client if the network differs. New keys close the links of the old identity.

**Test.** `control_plane::outdated_clients::running_client_uses_a_new_enrollment` fails with cdf109b.

**Rerun.** `client/enrollment_ignored_by_running_client.py` (also `mode=replace`) and `admission/reenrolled_client.py` hold.

**Cost.** An enrollment under another name resets the running client's streams.
