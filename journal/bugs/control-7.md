# control-7: an abandoned key command runs over later ones

Status: fixed

Found by a model tester.

**How it showed.** A resumed replica rotated the key again after the admin's backup, or retired keys after a later rotation. Beside another admin's `rotate-key`, `retire-keys` ended its caller's credential.

**Cause.** The check of the order did not cover the keys, and only the command line checked the caller's key.

**Fix.** A request's start has the key indexes, and a change of keys is refused if they differ. That also repeats the check of the renewals. The write itself refuses a retirement that would end its caller's credential. See [Dating a request](../request-order.md).

**Test.** `interruptions::abandoned_rotation_adds_no_key_after_its_repetition` and `interruptions::retirement_does_not_end_its_callers_credential_after_another_rotation`, in weir-controller.
