# identity-8: a SCIM deactivation on an idle connection gets 503

Status: fixed

Found by a model tester.

**How it showed.** After 5 idle seconds, during which anything changed the user, the deactivation had no effect.

**Cause.** A request was dated by the previous response, so an idle period looked like a freeze.

**Fix.** A connection carries one request. A `sync` no longer counts as a change of SCIM's users. See [Dating a request](../request-order.md).

**Test.** Every test of `scim`, whose client reads until the controller closes the connection, in weir-controller.

**Cost.** A TLS handshake for each request. On loopback, a look-up and a creation took 7.7 to 9.9 ms instead of 2.2 to 3.0 ms.
