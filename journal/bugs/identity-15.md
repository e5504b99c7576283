# identity-15: `sync --yes` skips `--max-grants` once SCIM has every technician

Status: fixed

Found by a model tester.

**How it showed.** A later list gave a group to 200 joiners.

**Cause.** The test for a network's first list counted only technicians outside SCIM.

**Fix.** It counts all. `--yes` now also bounds the technicians who only lose groups, as empty cells made 299 of 300 do.

**Test.** `ownership::commands_give_a_user_no_second_account_or_subject` and `staff::unattended_sync_bounds_the_technicians_who_lose_groups`, in weir-controller.

**Cost.** The first list of a network that has SCIM users needs `--max-grants`, and a large withdrawal `--max-revocations`.
