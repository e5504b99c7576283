# assumptions-1: a power loss destroys resolv.conf on XFS

Status: fixed

Found by a model tester.

**How it showed.** After the helper had removed its lines and the power failed, the file held the edited text, cut to the original length.

**Cause.** The helper overwrote and truncated the file with no sync between, and the file system stored only the new size.

**Fix.** The size and the bytes change in separate steps, each of which is synced.

**Cost.** Two syncs for each edit.

**Test.** `power_loss_in_any_step_leaves_one_of_the_two_texts` in `weir-tun`'s `helper::shared_file`, which is a model. The tester's script, on a real XFS, passes too.
