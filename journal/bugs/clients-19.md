# clients-19: a replica without its LAN kept the services that are not probed

Status: fixed for a site with a probed host

**Found by** a model tester, on real processes. One of two replicas kept its links and lost its way to the services. Each open of a service with several hosts then took 10 s, and no UDP flow got through.

**Cause.** Only a service's own probe sent clients to a replica, and a flow is never refused.

**Fix.** While every probe of a connector ends in a timeout or without a route, it treats its other services as unresponsive too: its status lists them, and it refuses an open that has a replica left. It remains the last resort.
Any successful connect ends that until the next probe. `admin services` still says `unknown` for them, since nothing has been measured.

**Failed first.** One probed host counted as evidence. A second tester switched a site's only one off: the replicas' probes failed at different times, so clients of a sound service changed their replica, and with it their source address.
It now takes two silent hosts, of which a stream's connect may show the second. The same can still happen if all of a site's probed hosts are off together.

**What remains.** A site with no probed host gives no evidence. Its TCP opens reach the replica after the connect timeout, and its flows stay.

**Test.** `a_connector_that_reaches_no_probed_host_is_the_last_resort_for_every_service` in `weir-sim`.
