# data-7: a service's name reaches another service

Status: fixed

Found by a model tester of the client.

**How it showed.** With the host `git:22` on `git-ssh`, the name `git` and its forward reached `git-ssh`.

**Cause.** Without a port, a listed host won over a service's own name.

**Fix.** Without a port, the name wins. `git:22` still means the listed host.

**Failed attempts.** None.

**Test.** `destination::tests::name_without_a_port_means_the_service_of_that_name` of weir-directory. It fails with cdf109b.

**Rerun.** `client/name_reaches_other_service.py` holds.

**Cost.** None.
