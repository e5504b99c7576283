# interface-8: a service's own form gets 403 under `Referrer-Policy: no-referrer`

Status: partly fixed

Found by a model tester of the client.

**How it showed.** Chromium's POST of a service's own form was refused.

**Cause.** The form has `Origin: null`, and a plain HTTP host gets no `Sec-Fetch-Site`, so the request equals that of a foreign page.

**Fix.** `Origin: null` stays refused. When the HTTP proxy forwards `Referrer-Policy: no-referrer` to a browser, it appends `same-origin`. The page's own requests then name their origin, and other origins still learn nothing. A policy in a `<meta>` element, or a response through SOCKS5, is not covered: that would take changing a body or a tunnel's bytes.

**Failed attempts.** A secret `SameSite=Strict` cookie as proof of a page's own form, tried with Chromium and a mock proxy. The own form had it and a foreign page's did not. But it also came with the form of a sibling host, which the access network can serve, and with a POST that a foreign server redirected to `NAME.weir` by 307. Both have `Origin: null` and must stay refused. Through SOCKS5, overriding the policy would alter the stream's bytes.

**Test.** `interfaces::http_proxy::browser_is_told_to_name_the_origin_of_a_pages_own_forms`, which fails without the fix. `browser::tests::requests_of_foreign_pages_are_refused` covers `Origin: null`. `interfaces::known_issues::own_form_of_a_page_without_referrers_passes_through_socks` shows the open part, and is expected to fail.

**Rerun.** `client/own_form_refused.py` holds, and still fails with `interface=socks`. `access/hotel_origin.py` passes.

**Cost.** The service gets `Referer` from its own pages.
