# Dates, an only device and the count of problems were misleading

- **Found by** a model tester, in Chromium.
- **Cause:** a date under Until meant its midnight, a time needed seconds, the confirmation assumed other devices, and the heading counted kinds of problem.
- **Fix:** a date there includes its day, times may end at the minute, the confirmation checks for other devices, and each name counts. `--until` keeps its documented meaning.
- **Test:** `each_name_counts_as_a_problem`, `stale_tab_revokes_a_device_and_logs_out`, in Chromium, and `searches_find_every_match_and_refuse_an_unknown_name`, in Chromium.
