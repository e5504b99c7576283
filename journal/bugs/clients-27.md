# clients-27: on a laptop with a full disk, no new name of a service resolves

Status: fixed, unless the disk is full before any space is reserved

Found by a model tester.

**How it showed.** After the disk had filled, `app.weir` and a listed name failed, while the device was `active` and SOCKS5 worked.

**Cause.** The client gives out a synthetic address only after appending it to `tun-addresses`, and the append needed a new block.

**Fix.** Each load of the file allocates 256 KiB beyond its end, with `FALLOC_FL_KEEP_SIZE`, so the format is unchanged. That is about 5,000 names of 30 characters for each run of the client.

**Rejected.** An address that is only in memory could mean another name after a restart of the client, while a program still holds it. Giving every listed name an address when the directory arrives helps no name below a wildcard, and no service that is added later.

**Open.** A new name still fails, with SERVFAIL and `tun_lookup_failed`, if the disk was full at the first start, if the reserve is used up, or if the file system has no `fallocate`.

**Test.** `new_names_resolve_after_the_disk_has_filled` in `networks::tun::names`. `new_name_fails_if_the_disk_was_full_before_the_first_start` asserts the present bound.
