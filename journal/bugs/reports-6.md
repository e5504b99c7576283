# reports-6: a domain's password is sent by Basic if the account is `USER@DOMAIN`

Status: fixed

Found by a model tester.

**How it showed.** Every CONNECT had the password by Basic, although the proxy offered NTLM.

**Cause.** Only a backslash marked a domain's account.

**Fix.** So does `@`.

**Cost.** Such an account needs one more request to a proxy that has only Basic, once in each process. A proxy that offers NTLM gets it by NTLM.

**Test.** `password_of_a_domain_account_is_not_sent_by_basic_to_a_proxy_with_ntlm` in weir-transport.
