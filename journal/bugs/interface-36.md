# interface-36: a page under a service's bare name cannot post to another service

Status: fixed

Found by a model tester of the clients.

**How it showed.** In Chromium with the PAC file, a form of `http://wiki/` that posted to `http://tickets/` was refused.

**Cause.** The check of origins did not know that the PAC file routes bare names ([lead-pac-bare-name](lead-pac-bare-name.md)).

**Fix.** Through a proxy, it trusts the bare names that the PAC file has: those of the services that the user may use. The local network can serve any other.

**Failed attempts.** None.

**Test.** `interfaces::names::page_under_a_bare_name_is_trusted_only_if_the_pac_file_routes_it`, which fails without the fix.

**Rerun.** `bare_name_origin.py` holds.

**Cost.** As with real names, a browser with an outdated PAC file can load a trusted name from the local network.
