# A mistyped filter gave an empty list

- **Found by** a model tester, in Chromium.
- **Cause:** filters compared text, and nothing checked that it was a name.
- **Fix:** the shared query of sessions refuses an unknown name, as that of the access record does, and so do the filters of people and services.
- **Test:** `searches_find_every_match_and_refuse_an_unknown_name`, in Chromium.
