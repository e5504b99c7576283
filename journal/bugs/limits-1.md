# limits-1: WebSocket clients fill a relay, which stops reading all links

Status: fixed

Found by a model tester of relay, and one of transport. With no fault, 121 of 121 streams were reset.

**Cause.** A tunnel's memory skipped admission, for links and for bulk connections, and was taken up to the same ceiling as record buffers.
A read started only with 16 KiB for a partial record, so at that ceiling no link was read. Partial records of 300 direct links did the same
to a 4 MiB relay.

**Fix.** Admission checks a tunnel's cost, and a client's bulk tunnel must leave a further quarter of the budget. A read without memory
peeks, takes the whole records and leaves the partial one in the kernel, so it needs none. A tunnel cannot do that, and reserves a partial
record when it is admitted. Clients' record buffers must leave one to three times their total free. A write halves its batch until it fits.

**Tests.** `faults::full_relay::websocket_links_and_their_bulk_connections_leave_memory_for_open_streams` and
`partial_records_leave_memory_for_open_streams`. Both fail on the binary of cdf109b.

**Reruns.** `relay/full_relay_websocket.py`: 0 of 94 streams reset. `transport/websocket_fills_relay.py`: 0 of 44. One run each.

**Cost.** A tunnel costs 80 KiB instead of 64, and the 8 MiB relays of the first script carried 94 streams instead of 121. While memory is
short, a read takes two system calls, and a partial record is polled every 10 ms. Speed was not measured.
