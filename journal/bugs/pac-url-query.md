# pac-url-query: the support bundle quotes a token in the PAC file's URL

Status: fixed

Found by a model tester, as a part of operator2-4.

**How it showed.** With `dialer.pac_url = "http://HOST/proxy.pac?token=..."` and that server unreachable, the bundle of `weir doctor` had the whole URL, although it promises to have no token.

**Cause.** `DialError::PacFile` held the URL as given, and the diagnosis, the events and the log all print that error. The error for a redirect to another scheme, and the `Debug` output of `DialerConfig`, had the same mistake.

**Fix.** All three use `redact_url`, which omits the userinfo, the query and the fragment. The path stays, since it tells the help desk which file is meant.

**Test.** `pac_errors_omit_the_tokens_of_a_url_and_of_its_redirect` in `weir-transport`.
