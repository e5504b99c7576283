# lease-no-error: an application's socket gets no error while its stream has no path

Status: specified behavior, not fixed

Found by a model reading the promises.

**How it shows.** In an outage of the client, the site or all relays, both ends report the break within 5 s. The application's socket stays open for the [lease](../leases.md), 15 minutes by default.

**Why it stays.** A TCP socket has no error that it survives, so an error after 5 s would end every stream that plain TCP keeps through such an outage. `roaming_timeout = "5s"` selects that, for the network or one service.

| Where the report arrives | Test |
|---|---|
| Both logs, within 5 s, and `weir status` | `faults::leases::streams_survive_an_outage_of_the_site_and_the_status_shows_their_lease` |
| `weir connect` | `interfaces::commands::connect_reports_an_interruption_and_its_resumption_on_a_terminal` |
| `weir events` | `faults::relay_failure::the_events_command_shows_a_break_with_its_confirmed_offset` |
| The library's events and `watch_reports` | `faults::leases::the_library_reports_an_outage_while_the_lease_keeps_its_stream_usable` |
