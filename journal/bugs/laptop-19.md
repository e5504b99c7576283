# laptop-19: the helper overwrites a DHCP client's resolv.conf

Status: fixed

Found by a model tester.

**How it showed.** A shell that wrote the file line by line lost its name server in 5 of 12 leases.

**Cause.** The helper's comparison and write were not atomic, and it wrote while the other program had the file open.

**Fix.** It edits only under a write lease, which the kernel refuses beside another descriptor and which delays every later `open`. A rename would lose the text of a program that writes in place.

**Cost.** `CAP_LEASE` for a file that is not root's. Lookups wait for two syncs. With a reader that keeps the file open, the helper writes without a lease after 0.1 s without a writer.

**Test.** `text_of_a_concurrent_writer_survives` and `reader_delays_an_edit_and_a_writer_prevents_it` in `weir-tun`'s `helper::shared_file`.
