# interface-32: an HTTPS login provider cannot post to a plain HTTP service

Status: open

Found by a model tester of the clients.

**How it showed.** Chromium's form from `https://login.test` to a forward was refused, although `allowed_hosts` had that host. cdf109b does the same.

**Cause.** From HTTPS to HTTP, a browser sends `Origin: null`.

**Fix.** None. No rule on the request can admit it and refuse a foreign page. It works if the service uses HTTPS.

**Failed attempts.** Taking the host from `Referer`. The captured request has none, even to loopback, and no other header names the provider: it has `Origin: null` and `Sec-Fetch-Site: cross-site`, as any foreign HTTPS page's form has.

**Test.** `interfaces::known_issues::form_of_an_allowed_https_page_reaches_a_forward`, which is expected to fail.

**Rerun.** `https_login_refused.py hosts='*'` gave that request.

**Cost.** None.
