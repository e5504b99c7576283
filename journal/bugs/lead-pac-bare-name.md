# lead-pac-bare-name: the PAC file does not route a service's bare name

Status: fixed

A model tester gave the lead, and the file's text confirmed it.

**How it showed.** The proxy serves `http://NAME/`, but the PAC file sent it to the local network.

**Cause.** The file had only the suffix and the real names.

**Fix.** It also has the names of the services that the user may use. A name with a dot, or `localhost`, is left out, since it could capture another host.

**Failed attempts.** None.

**Test.** `interfaces::names::pac_file_has_the_bare_names_of_the_allowed_services`, which fails without the fix.

**Rerun.** `client/pac_file_stays_outdated.py` holds.

**Cost.** In the browser, such a service hides a local host of the same name.
