# site-11: an exclusion misses an open stream

Status: fixed

**Found by** a model tester. A name that was listed within a denied subnet was removed, and a wildcard still matched it. New streams were refused, and the open one kept sending. After an upgrade, an exclusion also missed a stream whose wildcard had been replaced.

**Cause.** Whether a stream's address was checked was decided once, from the entry that matched at its connect or its restoration.

**Fix.** The connector keeps the address of every stream that was dialed by the client's name for it. Each directory checks that address, unless it lists the name for a service that the user may use. An upgrade hands over whether each stream was dialed at a target. Deriving that from the successor's services, as the first fix did, reset or exempted a stream whose service's `target` had changed.

**Cost.** One map entry for each such stream. A stream with `keep_streams` whose listed name is removed is reset if its address belongs to a denied service.

**Test.** `networks::services::address_of_an_open_stream_is_checked_whenever_its_name_is_not_listed` and `upgrade_keeps_whether_a_stream_was_dialed_at_a_target`.
