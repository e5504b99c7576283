# false-overload: two degraded paths look like an overload by small writes

Status: fixed for sessions with a transfer

**Found by** `failure::degraded::data_usually_leaves_two_intermittent_paths_within_5_seconds`, before the [fix of small-writes](small-writes.md) that caused it had landed again.

**How it showed.** Data paused for 5 s in 29 of 576 rounds, after 16.

**Cause.** Two streams of 20 writes a second exceed a typist's 2 kB/s. Late replies on both paths then stopped the copies, and sent the keystrokes to a paced lane, which is hedged later.

**Fix.** A session whose paced lanes have delivered 64 kB/s within 30 s is never overloaded by small writes. 11 of 576 rounds are late. Disabling the rules for long paths, for heavy loss or for suspect subflows left 24 to 32. A session with over 2 kB/s of small writes and nothing else can still take two degraded paths for an overload.

**Test.** That test, and `write_pacer::tests::small_writes_do_not_overload_a_link_that_has_recently_been_fast`.
