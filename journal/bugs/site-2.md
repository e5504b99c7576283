# site-2: an open reaches another host

Status: fixed

**Found by** a model tester. While `apply` removed `staging.corp.example` from a service, 55 of 60,980 requests for it were delivered to the service's first host.

**Cause.** The connector chooses the address when the connect starts, from the newest topology, and `Service::select_address` fell back to the first host for any destination that matched no entry. An open that waited, or that an upgrade repeated, was refused only without `keep_streams`.

**Fix.** `select_address` returns an address only for a destination that an entry matches, or for the service's own name with a port that it accepts. The connector refuses anything else as `unknown_service`. `keep_streams` no longer covers an open that the service has not accepted.

Storing the address at the authorization would also do, but the handover's format would need it, and an open could then reach a host that has been withdrawn.

**Cost.** `NAME.weir` with a port that only a wildcard or a subnet has is refused. It reached the first host on another port.

**Test.** `destinations::a_service_dials_the_requested_host_and_port_or_nothing` of weir-directory compares 300 random topologies with a model of the manual, for every pair of a service and a request.
