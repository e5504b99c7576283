# failover-73: data pauses for over 5 s behind two degraded relays

Status: fixed

**Found by.** A model developer, with `scripts/check-promises --seed 1 --scenarios double_degradations`.

**Symptom.** `late_resumption` of 5.0 to 5.3 s. Of 18 complete runs, four at a time on five CPUs, one failed and nine more had a pause of 3 s or longer.

**Causes.**

- A lossy or stuttering relay ends each suspicion with a late reply. A move needed one suspicion of up to 1 s, and a bypass needed all subflows suspect at once.
- Alternatives were ordered by path, so the only healthy one could be destroyed as surplus.
- Penalties and suspicions from earlier faults outweighed the present evidence, and steered a bypass through the degraded relay.
- A build through a degraded entry never counted as stalled, because the limit grew with that link's RTT.
- For 20 s after any late reply on an alternative, a stalled transfer waited for its second timeout.
- The session returned to the degraded relay for a shorter path, before any status showed the degradation.

**Fix.** A subflow keeps a decaying sum of the time that it was suspect. `client/degradation.rs` derives from that, from stalls and from the RTT whether it is degraded. Moves,
the order of alternatives, bypasses and their paths use this verdict. A queue that all paths share starts no bypass, since one subflow must also fail to answer.

**Failed attempts.** Bypasses for slowness alone made 400 sessions behind a full site link overflow the relays. Ranking late circuits above penalties during every outage
lost streams after successive crashes. Dialing a third entry at the first bypass gained nothing.

**Test.** `failure::degraded::data_usually_leaves_two_intermittent_paths_within_5_seconds`. Of its rounds, 12 of 240 took about 5 s or longer before the fix, and none of 1,200 after it; the longest took 3.9 s. About 2% are late again, for a cause that has not been traced: 4 of the test's 192 rounds.
Paths are still chosen by inference, so this is no bound.

**Rerun.** 14 of 16 runs of `double_degradations` passed, as did 4 of 4 of `cut_connections` and 2 of 4 of `degraded_relays`. One failure is [failover-95](failover-95.md).
The other three came while up to four networks and five simulator threads shared five CPUs, and new streams took 0.14 to 0.41 s without any fault. They were `slow_path`,
and in one run also a pause of 0.5 s that ended 5.4 s after the fault, and a late reset between two faults.

**Cost.** More builds on a lossy access link. In 10 simulated minutes: 33 against 35 at 2% loss, 47 against 26 at 5%, and 239 against 91 at 20%. Keystroke p99 stayed within 10%.
