# access-3: a copy of an old directory votes after a restart

Status: fixed

Found by a model tester of admission.

**How it showed.** Two relays without a directory copied an old one, restarted, and made a majority with it.

**Cause.** A relay saved every directory that it adopted, and any saved directory was a vote. Its polls gave a restored controller the same false vote without any restart.

**Fix.** A relay that started without a directory neither saves its copy nor shows it to a controller until it has caught up.

**Failed attempts.** None.

**Test.** `recovery::copy_of_an_old_directory_is_no_vote_after_a_restart` of the control-plane tests, which includes a restored controller. It fails with cdf109b.

**Rerun.** `admission/empty_disk_vote.py` holds.

**Cost.** Such a relay fetches the whole directory again if it restarts before it has caught up.
