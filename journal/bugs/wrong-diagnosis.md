# wrong-diagnosis: a verdict blames one end of a link that has two

Status: fixed

Found by a model developer, in the simulator.

**How it showed.** With a narrow port at only the entry relay or the last relay, `doctor` blamed the client's access link or the site's uplink.

**Cause.** The backlog names a link. Which of its ends is narrow shows only if the relay's other link suffers too, or four clients share the port.

**Fix.** Those two verdicts name both ends, say that it is unknown which, and give a step that tells them apart. The table's mark, the console's and the code in JSON name both too: `access_link_or_entry_relay` and `site_uplink_or_last_relay`.

**Wrong guess.** The first fix kept the codes, because older programs decode no other. But nodes exchange the variant's index, and only JSON has its name.

**Cost.** A script that matches the codes needs the new ones, and `status` and `doctor` of 0.3.0 cannot read such a verdict from a newer client on the same laptop.

**Not built.** Each link's capacity estimate could clear a relay whose other link has been faster. It measures the port's other direction, so it would still be a guess for a port that limits only what it sends.

**Test.** `diagnosis::verdict_does_not_rule_out_the_one_relay_whose_port_is_narrow` in the simulator. It replaces a test that expected the code `relays`, which no sample supports.
