# identity-20: an oversized SCIM `PATCH` blocks revocations

Status: fixed

Found by a model tester.

**How it showed.** 100,000 email addresses in one request held the write lock for 10 to 24 s.

**Cause.** Each element was compared with all others under the lock, and the size was checked last.

**Fix.** The edit is first computed without the lock, so an invalid one never takes it. An attribute's size is checked at each operation, and all work counts against one limit of steps. The request now gets 400 after 0.2 s.

**Test.** `scim::request_whose_work_is_not_bounded_by_a_resource_is_refused`, in weir-controller.

**Cost.** A valid edit is computed twice. A request of more than about a million operations, members and comparisons is refused.
