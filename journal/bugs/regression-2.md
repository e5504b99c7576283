# regression-2: during the upgrade from protocol 1 or 2, `status` called serving nodes offline

- **Found by** a model tester, who reran the case of interface-11.
- **Cause:** the controller refused an older node's poll without recording a contact.
- **Fix:** it finds the node by its TLS key, and shows it as `unreported` for 15 s. Only the replica that got the request knows of it.
- **Test:** `node_that_speaks_an_earlier_protocol_is_unreported`.
