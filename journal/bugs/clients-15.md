# clients-15: the device refuses a captive portal within a service's subnet (also clients-17)

Status: open, as a limit

Found by a model tester.

**How it shows.** A portal redirects to an address off the laptop's link that a service's subnet covers, and the browser is refused until the client is stopped. Likewise, a connection is reset if the next network gives the laptop that service's address.

**Cause.** The first is the rule that a captured address never leads to the access network. For the second, the kernel's route to an own address is in the table `local`, before every rule.

**Why it stays.** The exception for an identity provider follows a command of the user and a host that the controller names. A portal's address would be the access network's choice, and so would the outage that permits it.

**Test.** `provider_within_a_subnet_is_reached_directly_only_at_its_port_and_during_a_login` in `networks::tun::bypass` asserts the refusal of such an address.
