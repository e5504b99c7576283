# limits-33: after a change to a slower link, downloads stay on the short lane

Status: fixed

Found by a model tester of the fix for [limits-32](limits-32.md), which caused it.

**How it showed.** After a change from 50 to 2 Mbit/s, each 100 kB reply beside 13 downloads took 10 s instead of 0.5 s, in 3 of 7 runs.

**Cause.** The bulk window kept its old size, because its one stream never filled enough of it to ask for an acknowledgement. The channel therefore counted as backlogged for good.

**Fix.** While the log drains that slowly, a sender asks for an acknowledgement after 40 KiB, which shrinks the window.

**Test.** `window::tests::a_window_from_a_faster_link_shrinks_although_the_sender_does_not_fill_it` of weir-proto, which fails without the fix.

**Rerun.** The finder's script showed the bug in 7 of 14 runs without the fix, and in none of 16 with it.

**Cost.** At most one more acknowledgement in flight during a backlog.
