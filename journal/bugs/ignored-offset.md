# ignored-offset: a time with a fraction and an offset is read as UTC

Status: fixed

Found by a model tester.

**How it showed.** `--since 2027-01-10T19:43:26.236+02:00` selected another period, in the command and the JSON API.

**Cause.** `humantime` ignores what follows a fraction.

**Fix.** It gets only digits and separators, so every offset but zero is refused, as it was without a fraction.

**Test.** `offset_of_a_timestamp_is_refused_unless_it_is_zero`.
