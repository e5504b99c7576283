# video-move: a run of random losses moves video to a new link

Status: fixed

**Found by** a model developer, who ran a simulator test on more seeds.

**How it showed.** At 3% loss on the access link, 5 of 100 trials had a p99 of 0.4 to 0.8 s instead of 0.22.

**Cause.** Each had a move for lateness. The preferred subflow carries most packets, so it has runs of losses. The move cannot escape them, and the new link starts with one connection and no repairs.

**Fix.** While all subflows lose packets and a paced lane is in use, a move for lateness needs three times the evidence. None of 200 trials is slow. Requiring a rate near the peak as well left 4 of 100, since retransmissions release data in clumps.

**Test.** `rate_control::kept_rate::video_on_a_lossy_link_is_not_delayed_by_moves`.

**Cost.** Such a session leaves a slower relay later. Stalls and silence move it as before.
