# loss-report-flap: a lossy relay looks healthy again once its clients have left

Status: fixed

**Found by** `health::a_relay_with_5_percent_loss_is_known_within_8_seconds`, on a seed that a change of timing exposed.

**How it showed.** A few seconds after the verdict, only one or two links of a relay with 5% loss were blamed. It happened in 1 of 40 trials, and in 3 with other timing.

**Cause.** A link's loss counted only while it carried paced traffic, which the report drives away. The probes had not yet met three losses.

**Fix.** The last value lasts for 10 s after the traffic. None of 48 trials fails.

**Test.** That test.

**Cost.** A link whose loss has ended with its traffic is reported for 10 s longer.
