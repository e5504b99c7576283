# links-8: a site's policer gave unequal shares

Status: fixed

**Found by** a model tester. The slowest of eight clients got 44 to 58% of the mean, and downloads paused for 7 s.

**Cause.** The port's controller answered only delay, so each link found its own cap from its own losses.

**Fix.** [The port finds the policer's rate](../port-competition.md) from the losses of all links, and divides it among the clients. Relays
report theirs in the new frame `LostPackets`, which older connectors skip.

**Tests.** `shared_port::clients_get_equal_shares_of_a_sites_policer`, `random_loss_at_a_site_is_not_taken_for_a_policer`, and those of `link::rate::port_loss`.

**Cost.** Where a site loses 2% in bursts of 20 ms, goodput is 70% instead of 78%.
