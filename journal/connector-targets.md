# A connector's dependencies: DNS, services, descriptors and its log

None of them may delay an open stream. With a silent resolver and 640 waiting streams, the slowest echo on other streams
fell from 10 s to 15 ms. A connector whose log nobody read carried an open stream through 90,000 refusals.

## Lookups

Each stream called `getaddrinfo` in tokio's blocking pool, which the socket jobs share. One resolver now serves the dialer
and the targets: one lookup per name at a time, on its own thread, and the last answer while lookups fail.

`getaddrinfo` gives no TTL, so targets used hickory at first. It is not a drop-in replacement. For a name that `/etc/hosts` has in
one family it still asks DNS for the other, which stalls in an outage, and it knows no other NSS source. Names in the
hosts file, and names that DNS denies, therefore go to the system resolver. A denial also ends the use of the old answer,
since its address may have passed to another host.

That grew into an imitation of glibc, of 561 lines with 25 bugs, and it still read some files differently. Now
`getaddrinfo` gives every answer, for 1 s. What remains is [data-6](bugs/data-6.md): after a failure, glibc itself goes on
to the next search domain.

| Option | Why not, or why |
|---|---|
| Require absolute names | Safe and smallest, but it breaks `db:5432`, and the hosts file does not match a final dot |
| Accept a new canonical name once it repeats | With a zone that fails half of its queries, another host is accepted within minutes |
| Ask only for the first lookup's absolute name | Misses a new hosts entry, and an earlier domain that gains the name |
| **Bind the target to its search name, and ask for both** | Chosen. The system's answer counts unless it comes from a later search name or source while DNS has not denied the bound one. It costs one more query for each family |

Three things that `getaddrinfo` cannot say come from glibc's own resolver, so that Weir parses neither resolv.conf nor
nsswitch.conf, and no DNS message:

- The order of the search names comes from `res_ninit`. `AI_CANONNAME` names only an alias's target.
- With `hosts: files dns myhostname`, an outage of DNS is reported like a denial. `res_query` confirms each denial.
- If a server drops AAAA queries, a lookup takes 15 s. Without a previous answer, a second thread asks for IPv4 alone
  after 1 s, and its answer serves if no earlier search name can have an IPv6 address.

Weir no longer does better than glibc in three cases. It does not follow an alias that a server returns without its
addresses, does not ask a second server about an alias that does not resolve, and waits for each search name's timeout in
turn. A hosts file may lack an entry for 250 ms, after which streams wait for DNS.

Each name can always have one lookup, so a hung name delays no other. Before, a hung lookup got another thread every 5 s
and at each reload, without a limit. Such repeats are now limited to three for a name and 64 in all. A pool for all names
would bound the threads better, but one failing zone would fill it.

## Health before the first stream

| Probe | Why not, or why |
|---|---|
| None until a stream fails, as in 0.1.0 | A technician finds the outage |
| Connect and close | Every service logs a connection each 10 s, and a server that accepts only one loses it |
| **SYN, SYN-ACK, RST** | Chosen. With `TCP_QUICKACK` off, Linux holds the last ACK for up to 200 ms, and a close with linger 0 comes first. `accept` never sees it. It cannot tell a hung program from a working one, but neither can a full connect |

## Descriptors

Streams took every descriptor, including each that a lost link freed. Counting them would have to know every other user
in the process. The kernel gives out the lowest free number instead, so a stream's socket is refused if its number is in
the top quarter of the limit, at most 256.

That reserve ignored what links already hold. A relay with 8 workers has about 100 descriptors before its first client, so
under a limit of 116 it refused every client for good, with 16 free. The reserve is now also at most one descriptor for
each stream or client link.

## The log

The logger made its caller write once 8 MiB were pending, so a full pipe froze the event loop and the exit. Diagnostic
lines are now dropped above 16 MiB. Audit lines are kept, and bounded by refusing new streams.

The writer once paused for 20 ms after each write, to save wakeups, and a killed connector lost the lines of that time.
It now writes at once, unless its last write was less than 1 ms ago. That is one wakeup for a lone line, where the pause
cost two, and at most two a millisecond at any rate. Writing from the event loop would close the window, but a write to a
file can block, and `RWF_NOWAIT` does not cover buffered writes on every file system.

The log counts as blocked when it takes nothing for 2 s. The age of the oldest line was the first idea, and is wrong: one
denied client can flood a slow log with refusals, and would have made the connector refuse everyone.

## Aliases below a wildcard

Names and addresses were matched separately, so `alias.plant.example` reached a host that a stricter service listed by name and by address.
A name that matches only a wildcard is now also a request for its address.

| Question | Decision |
|---|---|
| Is a subnet more specific than a wildcard? | Always. Comparing it with `allowed_networks` would spare a site-wide subnet, and would admit the alias wherever the two are equal |
| A listed name, or a `target` | Checked against the single addresses of its own site only ([exclusion-bypass](bugs/exclusion-bypass.md)) |
| An address at another site | Checked for a wildcard's names. Clients resolve addresses without a site too |
| A name with several addresses | Those that remain are dialed |
| An exclusion after the open | The session keeps the address, and resets the stream. A successor reads it from the socket |
