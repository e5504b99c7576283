# identity-3: a resumed replica applies an abandoned API request

Status: fixed

Found by a model tester.

**How it showed.** A replica froze with a request unread. On resuming, it undid a later `set-groups`, `grant --end` or `revoke`.

**Cause.** The request was dated after the replica had read the other replica's writes.

**Fix.** Every request is dated before its TLS handshake. See [Dating a request](../request-order.md).

**Test.** `json_api::delayed_request_does_not_undo_a_later_command`, in weir-controller.

**Cost.** A request that takes over 1 s gets 409 if another has changed the same name meanwhile.
