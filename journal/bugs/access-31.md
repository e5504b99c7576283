# access-31: a `sync` whose reply is lost undoes a later command

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `sync` committed, and its reply was held up. Later commands withdrew a group and invited a joiner. The first command then moved to another replica, gave the group back, revoked the joiner and exited with 0.

**Cause.** The fix of [access-28](access-28.md) guarded only the names that the first attempt had changed. A staff list also sets every name that it leaves unchanged.

**Fix.** `weir admin` marks each attempt that follows a failover. Such an attempt fails if it would change a name that another command has changed since the command's first write, or if another staff list has been applied since. An attempt that follows only a refusal is concurrent with the other command, and continues as before.

**Failed attempts.** None.

**Test.** Three new cases of `interruptions::command_whose_reply_is_lost_does_not_undo_a_later_one` of weir-controller, which fails without the fix.

**Rerun.** Both cases of `repeated_sync.py` hold.

**Cost.** It needs the new `weir admin`. Such a `sync` must be run again, with a current list.
