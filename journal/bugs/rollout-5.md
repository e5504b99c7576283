# rollout-5: removing the .deb leaves the root helper running and enabled

Status: fixed

Found by a model tester.

**How it showed.** After `dpkg --purge`, the helper kept running, and its next start failed every second.

**Cause.** `prerm` stopped only the package's own units.

**Fix.** It runs `weir tun uninstall` if the helper's unit runs `/usr/bin/weir`.

**Cost.** None.

**Test.** `scripts/check-deb`. The tester's script, under a real systemd, passes too.
