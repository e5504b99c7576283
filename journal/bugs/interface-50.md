# interface-50: settings that cannot work are accepted

Status: fixed

Found by a model tester of the clients.

**How it showed.** Targets such as `10.0.0.256:22` passed `check-config`, and the reload took the service down. With no client running, an ordinary user's `forward add files 445` succeeded, and the client could not start. cdf109b does the same.

**Cause.** The configuration took for a host name what the connector could not parse. Only a running client tried to bind a new forward.

**Fix.** The configuration accepts only targets that the connector can parse. Without a running client, `forward add` tries the bind and refuses a port that the user may not use. `check-config` does not try it, because it may run as another user than the client.

**Test.** `config::tests::ambiguous_targets_are_refused` and `interfaces::settings::forward_on_a_port_that_the_user_may_not_bind_is_not_saved`, which fail without the fix.

**Rerun.** The finder's script holds.

**Cost.** A connector whose file has such a target does not start until it is corrected.
