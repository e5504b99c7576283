# laptop-10: a PAC file takes a service's name from the device

Status: fixed

Found by a model tester.

**How it showed.** A service that also hosts the PAC file did not resolve, and a WPAD file got any name by returning it as a proxy.

**Cause.** The dialer needed real answers for those hosts, and got them by exempting the names for every program.

**Fix.** Only the directory and the configuration exempt a name. The dialer asks the computer's own servers for a captured one.

**Cost.** Other programs get a synthetic address for a PAC file's proxy that a service's wildcard covers, unless `dialer.proxy` names it.

**Test.** `proxy_of_a_pac_file_is_dialed_outside_the_device_and_its_name_stays_captured` in `networks::tun::bypass`.
