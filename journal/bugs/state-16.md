# state-16: `weir forward` deletes comments and takes over the file

Status: fixed

Found by a model tester of the client.

**How it showed.** Moving a forward deleted the comments around it. After a run by root, the client could not read its file.

**Cause.** The entry was removed with its decoration, and the new file kept only the mode.

**Fix.** A move replaces only the value, and a removal only the key and value. The new file gets the owner and mode before it is renamed.

**Failed attempts.** None.

**Test.** `forward::tests::comments_around_a_forward_outlast_its_move_and_its_removal` of weir, and `settings::parallel_forward_commands_are_all_saved_and_keep_the_owner` of the interface tests. Both fail with cdf109b.

**Rerun.** Both modes of `client/forward_edit_damages_file.py` hold.

**Cost.** A user who cannot give the file its owner gets an error.
