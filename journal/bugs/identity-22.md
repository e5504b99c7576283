# identity-22: an unconfirmed SCIM removal gets a final answer

Status: fixed

Found by a model tester.

**How it showed.** With every relay down, a `POST` that revoked a technician got 201, and a repeated `DELETE` 404.

**Cause.** A creation was exempt from the quorum, and errors did not wait for it.

**Fix.** The answers 201, 404 and 409 to a write need the quorum too.

**Test.** `scim::unconfirmed_removal_gets_no_final_answer`, in weir-controller.

**Cost.** They are 503 while a command is unconfirmed.
