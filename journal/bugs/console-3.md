# console-3: a period within a long stream has no stream

Status: fixed

Found by a model tester.

**How it showed.** A search for a period inside a long SSH session found nothing.

**Cause.** Only starts counted.

**Fix.** A period has every stream that was open in it. See [Periods](../access-record.md#periods).

**Cost.** One more index, which the first use after an upgrade builds.

**Test.** `access::period_has_the_streams_that_were_open_in_it_and_an_unknown_name_is_refused`.
