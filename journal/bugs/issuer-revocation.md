# issuer-revocation: an invitation outlives the admin who issued it

Status: open

Found by a model tester on real processes. A help desk admin runs `invite NAME --device DEVICE`, with any `--lifetime`. After that admin's revocation, the token still enrolls a device as NAME, and `revoke` does not list it.

No fix has been tried, and it has no test yet. Until then, revoke the devices that `weir admin audit ADMIN` shows.
