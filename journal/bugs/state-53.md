# state-53: `rotate-key` replaces a `network-key` that is a symbolic link

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The command succeeded, and the link's target on another volume kept the previous key, which nodes refuse.

**Cause.** The new file was renamed over the link.

**Fix.** The link's target is replaced, if it is a key file. An admin's credential was already saved that way. Other state files need no backup, and still replace a link, so that a node can renew an identity from a read-only volume.

**Failed attempts.** None.

**Test.** `storage_faults::rotation_updates_the_target_of_a_linked_key_file` of weir-controller, which fails without the fix.

**Rerun.** `linked_network_key.py` holds.

**Cost.** The controller must be able to write the target's directory. Otherwise `rotate-key` fails as it does on a full disk.
