# X7: withheld cells are reported after up to 40 s on a saturated path

Status: fixed

**Found by.** A model that compared the promises with those of cdf109b. The fix of [limits-6](limits-6.md) had weakened this one.

**Cause.** One deadline both reported a suspect subflow and destroyed its circuit. It had been extended because replies took over 10 s behind a crowded `bandwidth_limit`. Traces showed three reasons for that:

- Eight accounts with new transfers took every second turn, while the others' interactive cells waited for turns.
- A link that was already queued for an account's bulk cells did not get the turns for its interactive cells.
- Suspect subflows added padding to the queue.

**Fix.** The break is reported after 10 s + 2 RTT again. Only the circuit's destruction waits, so no stream loses a path that it kept before. The three delays are removed.

**Failed attempts.** With only the old deadline restored, 200 downloads at 20 kbit/s each had 48 to 84 reports of interruptions. Stopping builds and copies on a saturated path left 12 to 28. Deferring the suspicion left none, but would never report a relay that withholds one direction.

**Tests.** `integrity::withheld_cells_are_reported_after_10_s_on_a_saturated_path` fails without the earlier report. `bandwidth_limit::keystrokes_do_not_wait_while_many_downloads_start` is unchanged.

**Rerun.** In the simulator, that crowd has no interruption on seeds 1 to 12, and delivers 3.1 to 3.7 MB in 30 s instead of 1.6 to 1.8.

**Cost.** At 8 kbit/s for each download, replies do take over 10 s. Three seeds had about 500 reports of interruptions each, and no reset. On a saturated path, several dropped last cells are named as tampering up to 5 s later.
