# busy-ports: the client exits if a default port and the built-in one are both busy

Status: fixed

Found by a model reading the code.

**How it showed.** The client exited at its start, as it also did if the topology's address was the built-in one.

**Cause.** The fix of [laptop-25](laptop-25.md) had only one fallback.

**Fix.** A proxy whose address comes from the topology stays off if both are busy.

**Test.** `client_runs_without_a_proxy_whose_default_and_built_in_ports_are_busy` in `networks::services`.
