# An export had other rows than its page

- **Found by** a model tester, in Chromium.
- **Cause:** the link kept an age such as `8s`.
- **Fix:** a request resolves its ages once, for the query and for the links.
- **Test:** `searches_find_every_match_and_refuse_an_unknown_name`, in Chromium.
