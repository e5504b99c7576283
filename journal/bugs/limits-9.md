# limits-9: early paced records are outside a relay's limit

Status: fixed

Found by a model tester of review. Four clients that skipped a record grew an 8 MiB relay by 54 MiB.

**Cause.** Early cells were bounded by the link's peak circuit count, although an ended circuit's floors are released. The peer could also
spend or return the link credit of early cells again.

**Fix.** An early cell on a floor is discarded when its circuit ends, or on arrival if it has ended, and a second one on that floor closes
the link. Early cells on link credit must stay within the outstanding credit after every item.

**Tests.** `faults::full_relay::cells_behind_a_missing_record_are_freed_with_their_circuits` compares resident memory with the limit of 4
MiB. The binary of cdf109b grows by 10.5 MB.

**Reruns.** `review/early_records.py`: the relay closed the links, and grew by 1.7 MiB.

**Cost.** One byte for each record in a gap, and a second pass over an early record's run headers. Not measured.
