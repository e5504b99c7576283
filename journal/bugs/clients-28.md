# clients-28: held ports use up all source ports towards one UDP service

Status: fixed

Found by a model tester.

**How it showed.** 28 technicians each sent a burst of 1,000 queries to one service and left. Every newcomer was then refused for minutes. The second fix of [clients-5](clients-5.md) introduced it.

**Cause.** A client reuses only its own ports, so it holds as many as it has had flows at once. No rule can keep more than 28,232 such ports apart.

**Fix.** After 24 held ports in a row, a flow takes the spare one that has been unused longest. A port is spare if its flow had at most four replies and no more replies than requests: at once if each was answered, and otherwise after 10 s. A video's or a shell's port never is.

A client's reuse of its own ports is limited to spare ones too. Before, a tester's new flow got 15 of 30 datagrams from another program's ended session (review2-4), which `client_does_not_reuse_the_port_of_its_own_session` covers.

**Cost.** Above about 94 sessions a second to one address, flows are refused. In that shortage, a service that answers once and sends again minutes later can reach another technician. The files and the handover do not say what a flow has carried, so each restored hold is spare. Ports outside the ephemeral range would only have doubled the number.

**Tests.** `flow_takes_only_a_spare_port_if_other_clients_hold_every_port` and `only_the_port_of_a_short_exchange_becomes_spare` in weir-endpoint's `flow`.
