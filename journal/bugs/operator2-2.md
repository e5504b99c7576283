# operator2-2: an open stream is in no period after a handover that the record lacks

Status: fixed

Found by a model tester.

**How it showed.** A stream opened, a dump was taken, the connector was upgraded, and the dump was restored. `access --since` for any later time had neither the stream nor a gap.

**Cause.** The successor's repeated opening left the row with the first process. Without its final batch that one looks crashed, so its streams were taken to have ended.

**Fix.** A repetition with a greater age also stores its process. An older opening that arrives again changes nothing. A stream that has outlasted an upgrade is now `open` instead of `end_unrecorded`.

**Test.** `access::repeated_opening_moves_a_stream_to_the_process_that_has_taken_it_over`.
