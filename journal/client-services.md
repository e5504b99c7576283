# A client holds only its own services

**This design is [removed](#removed).** Its code and its part of the protocol's specification are in 9119623e.

**Decision.** Services are private records. A Merkle trie indexes them by group, name and host, and its root is a public record. A relay sends a client the services of its groups, with a proof that they are all and that the groups are its own. Any other name is looked up on demand, with a proof of presence or absence.

## The problem

One hash covered all public records, so a client could verify only the whole list. With 12,000 services that was 0.95 MB, or a minute at 128 kbit/s, and it showed every technician every host and policy.

Four things rested on the whole list: `denied` differs from `unknown_service`, a denial names the groups that have access, the connector records the denied attempt, and a host of a denied service does not fall to an allowed wildcard.

## Options

Only the chosen ones were built. The other figures are estimates.

| Question | Rejected | Chosen |
|---|---|---|
| What proves a subset | The paths of the records in the existing trie: 750 bytes for each service, and nothing shows an omission | One leaf for each group, which hashes its services' records |
| Who hashes a group | Each relay: 12 ms for a change to a group of 12,000, or a trie of 70 bytes for each membership | The controller, in 13 to 15 ms. The hashes are records, so a relay applies a changed service in 0.13 to 0.18 ms at any size |
| How a refusal stays true | A filter of all other names at each client: about 60 kB, and no site to send the open to. Asking any connector: that fails while its site is offline | A lookup at the entry relays. The open then goes to the service's own connector, as before |
| A denied host under an allowed wildcard | Sending those services along, which discloses them | The wildcard's connector already refuses a name that leads elsewhere. The client then looks it up |
| How a delta removes a service | Tombstones, which name every changed service. A list of the unchanged ones: 48 kB for a client with 12,000 | The 16-bit buckets of the changed services that the client may not use, or its whole list if that is shorter. The relay keeps no state |
| Who says which groups a client has | The relay, as before. It could then claim none, and the TUN device would leave every real name to the hotel's DNS | A proof of the client's identity and user records, sent only when the groups change |

Proofs of absence need a trie that hashes down to single leaves, so all three tries now do. They are still stored in buckets of 32, whose inner hashes are computed again for a proof: 0.05 ms for a lookup.

A proof of absence shows a neighbor's path. If a query could name a path, a client could walk the trie, as with NSEC. So a query names the key, and the path is its hash.

## Results

`scripts/measure-client-directory`, with 12,000 services of one host name each. Real processes on loopback, three runs of each column. Bytes are those that the client's TCP connections received, including TLS and statuses.

| | Before, with 100 allowed | After, with 100 | Before, with all | After, with all |
|---|---|---|---|---|
| Receiving the 12,000 | 962 kB | 10.0 to 10.2 kB | 1,022 kB | 1,022 to 1,023 kB |
| The client's file | 952 kB | 12.7 to 12.8 kB | 1,011 kB | 1,011 to 1,012 kB |
| Its anonymous memory, from 1.5 MiB | 14.5 MiB | 1.7 to 1.8 MiB | 13.4 to 14.3 MiB | 12.0 to 12.6 MiB |
| One more service, of any group | 1.1 to 2.1 kB | Up to 2.4 kB | 1.1 kB | Up to 2.4 kB |
| Refusing an unknown name | 0.7 kB | 2.7 to 4.7 kB | 0.7 kB | 2.7 to 4.7 kB |
| Refusing a denied name | 1.0 kB | 2.7 to 4.0 kB | | |

The memory with all services fell because tables now fill their nodes ([enrollment-rate.md](enrollment-rate.md#revocations-and-memory)).

## Costs

- The first refusal of a name takes one more round trip to the entry relays, and two more to a connector under an allowed wildcard. That connector also records an `unknown_service`, and while its site is offline the refusal is `site_offline`.
- The entry relays learn hashes of the names that lead to none of the client's services. The client sends them only once its directory is current, so a new service that it may use is not disclosed. The TUN device looks up only `NAME.weir`.
- The PAC file and the TUN device no longer capture the real names of other groups' services. So a grant reaches them as a new service does: a browser needs a restart, and an idle device up to 15 minutes for a name that public DNS answers or that lies in a new domain.
- Whoever guesses a name, or an address near a subnet, still learns that service's record.
- A client hashes all of its services after any service has changed: 0.1 ms for 100, and 11 ms for 12,000, on its event loop.

## Wrong guesses

- **The index is only memory.** A relay with 12,000 services grew from 27 to 46 MiB. The cause was older: it kept two separately built copies of the directory, and the index enlarged both.
- **Keys need a larger query.** The limit went to 2 KiB, and the simulator's test of that limit failed. A query now holds the keys that fit in 1 KiB, and the next one the rest.
- **Every signed directory can have a root.** The empty log's has version 0, which no update carries, so no network started.

## Removed

It was written while protocol 3 was unreleased, and changed the trie's hash, the meaning of record kind 10, and three requests to the controller. By the time it landed, a4364f9b was the release, and [none of its state opened](bugs/release-formats.md).

| Option | Verdict |
|---|---|
| Keep both tries, and sign both heads until the last laptop is upgraded | Not built. Every relay would hash and forward two directories, and any client could still ask for the old one, so the services would stay readable until a later release |
| A new protocol version, with a migration of the log | Not built. Laptops would have no access between the relays' upgrade and their own |
| Remove it | Chosen. The figures are those of the columns *Before*, apart from memory |

So [directory-leak](bugs/directory-leak.md) is open again, except for targets. No skippable addition alone can close it: a client of the release verifies one hash over all public records, and needs every service for that.

## A compatible design, not built

While a laptop of the release must work, any technician can fetch what that laptop gets. So the leak can end only at a step after the last laptop's upgrade. What can be compatible is everything up to that step. A model designed this from the protocol, and measured nothing.

| Part | Design | Why the release accepts it |
|---|---|---|
| The two tries | Their hash stays | Stored directories and logs verify unchanged |
| The index | A third trie, with the leaves and proofs above. Its root is one public record of a new kind, which is not critical. The hashes of the groups are private records, likewise | A node hashes and forwards a record that it does not know |
| A client's view | Proofs follow the existing gossip, fetch and renewal as appended fields. A client asks for them only if the root record exists | Each side ignores what follows a message that it knows. A request's addition goes into the URL's query |
| The step | An admin's command moves the services from kind 10 to a private, critical kind, in one directory. `admin status` names the nodes and devices whose last release is older, and the command refuses while a relay or connector is | It comes last. A laptop of the release still verifies its directory, sees no service, and renews |
| A new network | It starts after the step | It has no older laptop |

Before the step a client has every service, so its view is unused. After it, the costs above apply. A restoration or a merge must keep the step, as it keeps a revocation.

What stands in the way is size. The removed code changed about 1,300 lines in weir-directory and weir-enrollment alone, besides the relay's gossip and the client's lookups. It would need both record kinds in the log, the merge and the import, and a test with the released binary on each side of the step. It also adds a command.
