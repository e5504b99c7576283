# "All changes" of `client-1` included `client-10`

- **Found by** a model tester, in Chromium.
- **Cause:** the link was a search for text.
- **Fix:** it selects by actor or subject, as `weir admin audit NAME` does.
- **Test:** `searches_find_every_match_and_refuse_an_unknown_name`, in Chromium.
