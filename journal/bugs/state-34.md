# state-34: rotation with `compress` loses audit lines

Status: fixed

Found by a model tester of the fixes.

**How it showed.** logrotate without `create` lost 16 to 28 lines in 8 rotations.

**Cause.** The fix of [state-20](state-20.md) wrote to the renamed file for a second more.

**Fix.** The writer waits 0.1 s for the new file without writing, and then creates it.

**Failed attempts.** None.

**Test.** `logging::file::tests::rotation_by_renaming_loses_no_line` of weir.

**Rerun.** The tester's `compressed_rotation.py` holds.

**Cost.** Lines wait 0.1 s at such a rotation.
