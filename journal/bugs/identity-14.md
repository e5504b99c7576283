# identity-14: giving a revoked technician's name to an admin undoes the revocation

Status: fixed

Found by a model tester.

**How it showed.** After `add-token` with the name, the provider's user got a new, unrevoked technician.

**Cause.** The admin's account replaced the technician's, with its link to the provider.

**Fix.** A revoked technician with a SCIM user or a subject keeps the name from admins and nodes.

**Test.** `ownership::revoked_technician_keeps_the_subject_until_an_admin_frees_it` and `scim::admin_commands_do_not_contradict_the_provider`, in weir-controller.

**Cost.** `link NAME --none` must first free the name of a linked leaver.
