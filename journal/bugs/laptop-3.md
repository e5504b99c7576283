# laptop-3: a failed step of the helper resets every connection

Status: fixed

Found by a model tester.

**How it showed.** A route change while 200 lookups waited for silent servers ended the session. So did a route whose JSON repeats `dst`.

**Cause.** The lookups used all 1,024 descriptors, `ip` could not start, and any error in reading the routes ended the helper's loop.

**Fix.** A failed step is reported and repeated. The helper raises its descriptor limit, and reads the text of `ip` line by line.

**Cost.** None.

**Test.** `no_route_or_rule_takes_the_pool_and_no_name_gets_a_name_servers_address` in `networks::tun::routes` has that route.
