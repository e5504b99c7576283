# idle-capture: an idle device leaves a new service to the access network for 15 minutes

Status: fixed

Found by a model reading the code.

**How it showed.** After a new subnet, a grant, or a new name that public DNS answers, programs sent that service's lookups and packets to the access network until the client's next poll.

**Cause.** Relays never told a client of a change, and nothing that the device sees hints at one.

**Fix.** A client with a device sets `is_notification` in its queries. The relay keeps a digest of the public records and of that client's groups, and sends one notification when it differs. Enrollments and revocations of others wake nobody. A poll with each heartbeat was rejected: it leaves 25 s, and costs an answer each time.

**Cost.** One query from each such client after a change of the topology. A relay's worker sends at most 320 notifications a second. In the simulator, 140 clients of three relays all have a change within 2 s.

**Test.** `idle_client_captures_each_new_name_and_subnet_and_a_granted_one` in `networks::tun::names`, and `only_subscribed_idle_clients_get_each_change_of_the_public_records_within_seconds` in the simulator.
