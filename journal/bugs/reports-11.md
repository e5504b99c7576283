# reports-11: the helper does not restore what a network manager removes

Status: fixed

Found by a model tester.

**How it showed.** After the device lost its addresses or its settings in systemd-resolved, or was set down, no service was reachable.

**Cause.** Settings were applied once, and compared with what had been applied instead of with the system.

**Fix.** The helper reads the link, its addresses, the routes, the rules and systemd-resolved's settings, and repairs each difference.

**Cost.** It also wakes for changes of links, addresses and rules.

**Test.** `settings_that_another_program_removes_return_and_none_outlives_the_helper` in `networks::tun::routes`.
