# access-28: a command whose reply is lost runs again over a later command

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A replica died between a commit and its reply, and `weir admin` sent the request to the other. That undid a second admin's correction, and a repeated `apply` printed no changes. The same made one `rotate-key` add two keys.

**Cause.** Nothing recorded which command had made a write.

**Fix.** Each write stores its command's id. A request of one write also stores its reply, which a repetition gets. A repeated `invite` or `sync` continues, but fails if it would change a name that it had changed before and another command has changed since.

**Failed attempts.** None.

**Test.** `command_whose_reply_is_lost_does_not_undo_a_later_one`, `apply_whose_reply_is_lost_reports_its_changes` and `rotation_whose_reply_is_lost_adds_one_key` of weir-controller's `interruptions`, which all fail without the fix.

**Rerun.** The three cases of `repeated_command.py` hold.

**Cost.** Migration 0010, and up to four more statements for each write; not measured. It needs the new `weir admin`.
