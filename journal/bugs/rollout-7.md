# rollout-7: `status` listed a working site as offline

- **Found by** a model tester, with a firewall between a connector and the controller.
- **Cause:** a missing report was taken as proof that the connector was down.
- **Fix:** the connector is `unreported` while a relay reports a link to it, or while no relay reports. Its services are then `unknown`, and so is whether a technician without a session is online.
- **Test:** `site_is_offline_only_if_the_relays_have_no_link_to_its_connectors`.
