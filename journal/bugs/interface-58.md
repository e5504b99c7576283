# interface-58: `add-admin` on a full disk takes the name

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The command could not write the credential, and its repetition was refused because the name was in use. The same script showed [interface-53](interface-53.md).

**Cause.** The check before the request created an empty file, which needs no space.

**Fix.** It writes 4 KiB, for every command with an output file. If the disk fills during the request, the name still needs `revoke` before the repetition.

**Failed attempts.** None.

**Test.** `administration::add_admin_that_cannot_write_its_file_takes_no_name` of weir's `control_plane`, which fails without the fix.

**Rerun.** `add_admin_failures.py` holds with `case=full_disk` and `case=used_name`.

**Cost.** None.
