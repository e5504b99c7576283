# limits-34: a client's downloads stay slow after repeated pauses

Status: open

Found by a model developer, in a rerun of the fault scripts.

**How it showed.** A client with 128 circuits through 8 MiB relays ran for only 0.3 s in every 1.8 s, for 40 s. Afterwards its downloads continued at 6 to 12 Mbit/s instead of about 50, for at least 45 s, in 1 of 6 runs. cdf109b fell to 2 Mbit/s in 1 of 3. No data was lost, and another client kept its rate.

**Cause.** Not traced, and no fix was tried.

**Test.** `repeated_pauses.py` of tests/known-issues requires 3 Mbit/s of downloads that are unfinished after 25 s. In 9 runs on five CPUs, five finished at 38 to 44 Mbit/s and four continued at 16 to 17 Mbit/s. One on an overloaded machine had 5.1 Mbit/s.

After the pacer's fixes for [scale-7](scale-7.md), one run finished at 34 Mbit/s. Five of the nine earlier runs had finished too, so that shows no fix.

Two later runs on four CPUs finished at 43 and 55 Mbit/s. They did not show the bug, so it is still not traced.
