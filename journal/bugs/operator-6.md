# operator-6: a replica with a slow clock expires the directory

Status: partly fixed

Found by a model tester.

**How it showed.** One replica started 8 days behind, and every stream was reset.

**Cause.** It signed its own time plus `directory_lifetime`.

**Fix.** A start no longer shortens a directory to a time before its issue. A command at that replica still signs an expired one.

**Failed attempt.** Never dating a directory before its predecessor kept one forward step of a clock in every later directory, and made all nodes renew every 5 minutes. A model tester showed it, and it was undone.

**Cost.** After a clock was ahead by more than `directory_lifetime`, the next change corrects the directory, and a restart does not.

**Test.** `maintenance::tests::directory_is_shortened_for_a_lower_lifetime_and_not_for_a_slow_clock`.
