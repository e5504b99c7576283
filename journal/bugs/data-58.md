# data-58: a connector ignores `LOCALDOMAIN`, `RES_OPTIONS` and nsswitch.conf

Status: fixed

Found by a model tester of the clients and connectors. cdf109b has it too.

**How it showed.** With each of the three settings, streams reached another host than `getent` gave.

**Cause.** The lookup read only resolv.conf and the hosts file.

**Fix.** The two variables override resolv.conf. If the `hosts` entry of nsswitch.conf has neither `dns` nor `resolve`, the system resolver takes the lookup. If a source such as NIS or LDAP precedes them, it is asked first, by the method of [failover-91](failover-91.md). mDNS, `myhostname` and `mymachines` still count only after DNS: distributions list them by default, and mDNS would delay each lookup in a `.local` zone.

**Failed attempts.** None.

**Test.** `targets::resolver_variables_override_the_file` of the network tests, which fails without the fix. `targets::lookup::tests::dns_priority_follows_the_hosts_entry` covers the parsing of nsswitch.conf.

**Rerun.** `dns_system_settings.py` holds. 17 more cases agree with `getent`, 4 of them with a mock NSS module.

**Cost.** A host whose nsswitch.conf omits DNS no longer resolves targets through it.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
