# identity-4: a resumed replica applies an abandoned SCIM request

Status: fixed

Found by a model tester.

**How it showed.** An abandoned activation or new member undid the provider's later removal.

**Cause.** A connection's first request was dated after it had been read, and a removal that found nothing to change left no trace.

**Fix.** The date of [identity-3](identity-3.md). Such a removal is now logged, and raises its resource's write version. See [Dating a request](../request-order.md).

**Test.** `scim::delayed_request_does_not_undo_a_later_one`, in weir-controller.

**Cost.** One small entry of the log for each such removal.
