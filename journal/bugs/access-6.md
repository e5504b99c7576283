# access-6: a resumed replica runs an abandoned command over later ones

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A replica was paused with `set-groups` or `invite` accepted. On resuming, it gave back a withdrawn group, or voided the only printed token.

**Cause.** Nothing ordered a request against the commands that were confirmed while it waited.

**Fix.** A replica notes the database's write count before each TLS handshake, which only a waiting caller completes. Each admin write lists its names in `admin_writes`, as do an `apply` and a `sync` that change nothing. Under the write lock, a request that overlaps a later write, or whose admin was revoked meanwhile, is refused. A caller that still waits sends it again by itself. No clock is involved. Writes through a cdf109b replica are not listed, so the order holds once all replicas are upgraded.

**Failed attempts.** None.

**Test.** `interruptions::abandoned_command_does_not_undo_a_later_one` of weir-controller, which fails with cdf109b.

**Rerun.** Both cases of `operator/paused_replica_undoes_change.py` hold, twice.

**Cost.** Migration 0007, three statements for each admin write, and a new refusal. A cdf109b `weir admin` takes that for a malformed reply, and tries the next replica. Not measured.

**Review.** The repetition caused state-28.
