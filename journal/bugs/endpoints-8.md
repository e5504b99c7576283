# endpoints-8: one unreadable spool file stops the record

Status: fixed

Found by a model tester.

**How it showed.** With the oldest file owned by another user, no later stream got a row, and nothing was logged.

**Cause.** Each upload began with the oldest file, and stopped at any error but damage.

**Fix.** It logs that file once, skips it and tries it again at each upload. Its late arrival closes its gap.

**Test.** `spool::tests::files_are_exchanged_with_version_0_3_0` of weir-endpoint.
