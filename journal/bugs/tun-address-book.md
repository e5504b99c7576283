# tun-address-book: the address book can stall or exhaust the device

Status: fixed

Found by a model reading the code.

**How it showed.** Only by reading: a slow disk would stop every connection, and a site that resolves every name lets a web page fill the pool.

**Cause.** The file was written on the thread that forwards segments, and all names shared the pool.

**Fix.** Another thread writes it. A tenth of the pool stays for listed names.

**Cost.** A thread switch for each new name. A page can still use up the addresses for names below wildcards.

**Test.** `blocked_file_delays_only_new_names` and `names_below_a_wildcard_leave_addresses_for_listed_ones` in `weir-tun`'s `address_book`.
