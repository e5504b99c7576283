# operator-6: a replica with a slow clock expires the directory

Status: fixed

Found by a model tester.

**How it showed.** One replica started 8 days behind, and every stream was reset. So it was after a command at that replica.

**Cause.** It signed its own time plus `directory_lifetime`. Credentials had the same date.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Never date a directory before its predecessor | One forward step of a clock stayed in every later directory, and all nodes renewed every 5 minutes. A model tester showed it, and it was undone |
| Only keep a start from shortening the directory | A command still signed an expired one |

Both fail because a log that is ahead of the replica's clock looks the same whichever of the two is wrong.

**Fix.** The nodes decide, since a directory expires by their clocks. Each poll has the header `weir-time`. A directory or a node's credential is dated by the replica's clock, or by the latest time that both the log and the median of the polling nodes have reached. Hostile nodes therefore cannot move the date past one that a controller has signed. With no reading, as from nodes of 0.3.0, the directory has the replica's own date and keeps the previous expiry. `clock.rs` holds the rule, and replaces the special case for a start.

A reading ages by the log's time, because the monotonic clock of a paused virtual machine stops together with its wall clock.

**Wrong guess.** The first version gave the whole write that time. Tokens and grants are also dated and checked outside a write, by the replica's own clock, so a new token would have been expired, and a grant too long.

**A replica that no node polls** had no reading, and still dated credentials by its own clock. The polled replica now stores the nodes' median in the table `node_time` when it changes, at most every 2 s. The others use it as a lower bound, up to the log's time. Its age does not matter for that, whereas a reading that expires would be missing just after a write that follows an idle hour. The database's own clock was rejected, since it often shares a host with one replica. `control_plane::replicas::replica_with_a_slow_clock_that_no_node_polls_issues_no_expired_credential` checks it.

**Cost.** About 25 bytes for each request. With nodes of 0.3.0 only, the expiry that a fast clock has signed stays until one is upgraded, and a slow replica still issues credentials by its own clock. A slow replica that is the only one does not extend the directory, which then ends at its previous expiry.

**Tests.** `clock::tests::directory_is_never_expired_and_recovers_from_a_clock_that_was_ahead` is a seeded model, and `recovery_tests::replica_with_a_slow_clock_signs_no_directory_that_expires_sooner` is back. On real processes, `control_plane::renewal` has `command_at_a_controller_with_a_slow_clock_expires_nothing` and `directory_does_not_keep_the_time_of_a_clock_that_was_ahead`.
