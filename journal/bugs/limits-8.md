# limits-8: copies of a directory update exceed a relay's limit

Status: fixed

Found by a model tester of relay. With 4,000 clients, resident memory was 3.3 times the limit.

**Cause.** Each link kept its own encoded gossip, with no reservation.

**Fix.** Links share one encoded update for each base version. Those are reserved, up to a sixteenth of the budget for large ones, and two
more of each scope may exist beside it. Beyond that a peer gets an update from an earlier base, or waits. A link's own part of a gossip is
reserved above 1 KiB.

**Tests.** `faults::full_relay::clients_that_fetch_the_directory_slowly_share_one_copy_of_it` compares resident memory with the limit of 4
MiB. The binary of cdf109b grows by 95 MB.

**Reruns.** `relay/directory_update_memory.py`: a peak of 0.9 times the limit.

**Cost.** A client can wait for its update on a full relay. An update is encoded again if no link has used it for a second. Not measured.
