# failover-3: a client never reconnects if a dial takes over 4 s

Status: fixed

Found by a model tester of transport. After an address change behind a proxy that answers in 5 s, the client had no link for 75 s.

**Cause.** With four dials pending, the client cancelled the oldest after 4 s and four RTTs of its previous network. No dial could last longer.

**Fix.** Only the newest dial is replaced, after 3 s, which still gives a network that has just returned a fresh SYN. The others run until the
dialer's own step timeouts. A new link also allows its first pong half of the dial's duration, where it assumed an RTT of 200 ms.

**Failed attempt.** Replacing the newest after 4 s failed `a_stream_opens_as_soon_as_the_network_returns_with_a_new_address`: the stream was refused first.

**Test.** `failure::roaming::a_client_reconnects_over_a_path_whose_dials_take_much_longer_than_before` in the simulator. It failed before the fix.

**Rerun.** `transport/slow_dial_never_reconnects.py` holds with `case=proxy` and `case=satellite`.

**Cost.** An offline client starts fewer new dials. The effect on the time to reconnect was not measured.
