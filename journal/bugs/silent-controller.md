# silent-controller: each `weir connect` waits 3 s for a controller that does not answer

Status: specified behavior, not fixed

Found by a model tester on real processes.

**How it showed.** At an RTT of 20 ms, a one-byte echo through `weir connect` without a running client:

| Case | Duration of the command |
|---|---|
| Controller running, or killed | 0.4 to 0.5 s |
| Controller frozen for 40 s | 4.3 s, with the first byte after 3.3 s. It was 0.35 s before [endorsements](../endorsements.md) |
| A firewall drops the client's packets to the controller | 0.5 s |
| The same, and the client's clock is 10 s behind or 60 s ahead | 4.4 s |

A running client waits 3 s for its first stream, and again after some idle periods. With a reachable controller and a clock that is an hour ahead, each command takes 8.5 s instead of 6 at an RTT of 700 ms.

**Cause.** Without an endorsement that looks recent, a stream waits for a controller, or for 3 s of silence. Each process starts without the result of the last check, and without the controller's time.

**Why it stays.** A revoked connector behind colluding relays looks the same as an honest one without a controller. Saving the silence in the state directory would spare only commands within the retry delay, which starts at 8 s. A saved clock offset would extend the life of an old endorsement once the clock has been corrected. Neither was built.

**Test.** `revocation::connector_without_an_endorsement_serves_while_the_controller_is_frozen` checks that the stream opens.
