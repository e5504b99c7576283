# rollout-6: a device had a key in the access record and a name everywhere else

- **Found by** a model tester. The same as console-8.
- **Cause:** only the console joined the two, and only for devices that were still enrolled.
- **Fix:** the snapshot derives the former devices from the log, and the shared queries put the name in every row, old ones included. Storing the name at ingestion would miss a batch that arrives after the revocation.
- **Cost:** the `device` column changes its values. A device that was revoked before the log began keeps its key.
- **Test:** `device_keeps_its_name_after_its_revocation_and_differs_from_its_successor`.
