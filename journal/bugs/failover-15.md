# failover-15: a key rotation resets streams

Status: fixed

Found by a model tester of admission. `rotate-key` and `retire-keys --force` reset every stream at 300 ms, and two rotations did so on loopback.

**Cause.** The retirement closes links before their owners have renewed, and the fixed holds ended during the renewal. A node that had just renewed also
delayed the next request by 7.5 to 15 s.

**Fix.** A refusal of an outdated credential is no evidence under [the rule for resets](failover-1.md): a client counts as offline, and a connector counts
the relay as working and dials it as soon as it has renewed. The delay between requested renewals starts at 250 ms, and doubles only while they bring no new key.

**Tests.** `failure::roaming::a_stream_survives_while_both_endpoints_renew_retired_credentials` in the simulator, and
`only_repeated_renewals_without_a_new_key_delay_a_request`. `renewal::stream_survives_forced_retirements_in_quick_succession` runs real processes, and already
passed with the holds alone.

**Rerun.** `admission/key_rotation.py` holds by default, with `count=2`, with `count=3` on loopback, and with two rotations at 700 ms and a controller 600 ms away.

**Cost.** Streams still pause for the renewal, for up to 12 s in those runs. A node that is refused however often it renews makes six more requests before it slows down.
