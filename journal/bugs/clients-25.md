# clients-25: the TUN device resets a browser's request for a host without a dot

Status: fixed

Found by a model tester.

**How it showed.** With `hosts = ["intranet"]`, `http://intranet/` worked with curl and through the HTTP proxy, and was reset through the device with a browser's `User-Agent`.

**Cause.** The guard against foreign pages trusted no name without a dot at the device, because the access network could answer it. Since [clients-9](clients-9.md) the device captures such a name.

**Fix.** The guard trusts a listed name without a dot while the device captures it. Dropping the condition altogether would be wrong: with `resolve` in `nsswitch.conf`, or with the helper of 0.3.0, the access network can still serve a page under that name. So the helper must be a newer one and report no error.

**Test.** `browser_loads_a_listed_host_without_a_dot` in `networks::tun::connections`, and `device_trusts_a_single_label_host_only_while_it_is_captured` in `weir-local`.
