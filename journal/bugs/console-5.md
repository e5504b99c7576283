# The search missed `wiki.weir`

- **Found by** a model tester, in Chromium.
- **Cause:** the search and the service's page had separate lists of hosts.
- **Fix:** they share one, and a host below a wildcard matches too.
- **Test:** `searches_find_every_match_and_refuse_an_unknown_name`, in Chromium.
