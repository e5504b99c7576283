# identity-21: a revoked name's subject cannot be freed

Status: fixed

Found by a model tester.

**How it showed.** A new employee with a revoked and deleted leaver's `userName` got 409, and a technician whom `sync` had renamed could not be linked. The advised `link --none` was refused.

**Cause.** Only a deactivation counted as the end of a name, and `link` needed a current technician.

**Fix.** Any revoked name with a subject makes a new user take a suffix, and `link --none` works on it.

**Test.** `ownership::deleted_users_name_returns_only_to_its_external_id` and `ownership::revoked_technician_keeps_the_subject_until_an_admin_frees_it`, in weir-controller.
