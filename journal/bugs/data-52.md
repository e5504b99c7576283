# data-52: a reply stops for as long as its session fetches many small files

Status: fixed

Found by a model tester of core, with no fault.

**Symptom.** Beside 48 to 100 loops that fetch 3 to 7.5 KB on new connections over 2 to 4 Mbit/s, a reply of 50 KB stopped after 5 to 20 KB until the loops ended. Uploads did the same.

**Cause.** A session's scheduler gave sparse streams strict priority, and each new stream is sparse. A stream that had used its first quantum never got another turn.

**Fix.** Sparse streams together take at most every other quantum. A finished stream that passes through the backlogged list no longer uses up that list's turn, in the links' schedulers too. Those already limit new circuits and accounts as bursts.

**Failed attempts.** None.

**Test.** `bulk_window::a_reply_advances_while_new_streams_fill_the_link`, whose reply stopped at 4,938 bytes without the fix.

**Rerun.** The tester's script was lost, so it was written again: 100 loops fetch 6 KB each over 2 Mbit/s. In one run each, a reply of 50 KB had not arrived after 25 s without the fix, and took 6.1 s with it.

**Cost.** When new streams fill the link, they get half of it beside longer replies instead of all.
