# identity-6: a known status column turns off the refusal of the others

Status: fixed

Found by a model tester.

**How it showed.** Beside `Employment status`, the leaver of `Active (Y/N)` kept access.

**Cause.** Exports have flags such as `DirSyncEnabled` beside their status, so all such titles were exempt there.

**Fix.** Only titles of features, and Active Directory's lockout beside `Enabled`, are exempt. The command names the columns that it ignores.

**Test.** `leaver_is_never_kept_whatever_the_other_columns_and_the_encoding` and `unrelated_columns_need_no_option` of `admin::staff_list`, in weir-controller.

**Cost.** Another flag with a status word in its title now needs `--ignore-column` beside a status column too.
