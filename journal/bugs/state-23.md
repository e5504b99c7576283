# state-23: a rotation locks out an admin whose file is read-only, a link, or used with sudo

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `rotate-key` and `retire-keys` without `--force`, the only admin was refused or could not read the file.

**Cause.** The controller counted a certificate as renewed when it issued it. The atomic write replaced a symbolic link, and gave the file to the user who ran the command.

**Fix.** A certificate counts from its first use, which the command makes as soon as it has saved it. `retire-keys` refuses, even with `--force`, if it would end the caller's own credential. The renewal follows links, and every replaced state file keeps its owner.

**Failed attempts.** None.

**Test.** `retirement_waits_for_an_admin_whose_file_cannot_be_written` and `renewal_follows_a_link_and_keeps_the_owner` of weir-controller's `admin_files`, which fail without the fix.

**Rerun.** `admin_credential_file.py` holds in its three cases.

**Cost.** One more request for a command that renews. With the `weir admin` of an earlier release, an admin counts as renewed at the second command after a rotation.
