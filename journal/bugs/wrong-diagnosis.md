# wrong-diagnosis: a verdict blames one end of a link that has two

Status: the sentence is fixed, and the code is open

Found by a model developer, in the simulator.

**How it showed.** With a narrow port at only the entry relay or the last relay, `doctor` blamed the client's access link or the site's uplink.

**Cause.** The backlog names a link. Which of its ends is narrow shows only if the relay's other link suffers too, or four clients share the port.

**Fix.** Those two verdicts name both ends, say that it is unknown which, and give a step that tells them apart. The codes `access_link` and `site_uplink` stay, since older programs decode no other, and the manual defines them as the link.

**Not built.** Each link's capacity estimate could clear a relay whose other link has been faster. It measures the port's other direction, so it would still be a guess for a port that limits only what it sends.

**Test.** `diagnosis::verdict_does_not_rule_out_the_one_relay_whose_port_is_narrow` in the simulator. `diagnosis::known_issues::one_narrow_relay_port_has_the_code_of_the_relays` is expected to fail.
