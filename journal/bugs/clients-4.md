# clients-4: an exclusion misses the streams that were opened by address

Status: fixed

**Found by** a model tester. An admin excluded a host from a wide service, as the manual describes. New streams were refused, and streams by a wildcard name were reset. A feed that had been opened by the address kept receiving, and with `keep_streams` so did two-way TCP and UDP.

**Cause.** `enforce_address_policy` skipped a stream that had asked for its address. That left it to the rule for a moved host, which spares passive streams and `keep_streams`.

**Fix.** The exception is deleted. A requested address is checked like a name below a wildcard: the stream is reset if the most specific entry for the address and port belongs to a denied service. The rule for moves still decides if the address goes to an allowed service or to none.

**Cost.** A stream with `keep_streams` ends when its address moves to a service that its user may not use.

**Test.** `networks::services::exclusion_resets_the_streams_that_were_opened_by_address`.
