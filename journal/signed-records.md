# Signed bytes, typed records and a Merkle trie

A node no longer rewrites its cache or scans its tables for each update ([enrollment-rate.md](enrollment-rate.md#revocations-and-memory)).

## Problem

Protocol 2 verified a signed structure by encoding it again, so none could gain a field. Seven kinds of record were
therefore hidden in identity names under `0+@`, ciphertext included, and a service's `hosts` were flagged in bit 16 of its
port. The controller needed checks that refused `hosts` while a 0.1.0 node might run, because such a node failed to decode
the directory and silently missed every later revocation. The next additions (a lease in the topology, matchers, port
ranges, users and devices) would each have needed another such trick.

Both hashes covered whole tables, so each node cloned and hashed the whole directory for every update: 0.5 s at 400,000
devices.

## Design

| Part | Choice |
|---|---|
| Heads, credentials, statuses | `Signed<T>` keeps the bytes received. After the `T` come optional records, and then anything |
| Directory | Records with a kind, a criticality, a key and a value. Unknown kinds are kept in one table of their own. An entry keeps its bytes only if encoding it again would give others, so a directory without additions needs no second copy |
| Scope | Odd kinds are private, so a relay withholds a private kind that it does not know |
| Hash | A binary Merkle trie over SHA-256 of the keys, with buckets of up to 32 records and a prefix byte for each kind of node |
| Tables | `imbl::OrdMap`, whose copies share nodes and whose comparison skips the shared ones |
| Database | One row for each record. This replaces a binary patch that PostgreSQL applied to one value, and a table of deltas |

## Options for the hash

Only the first and the last were built and measured. The other figures are estimates.

| Option | Update | Other cost |
|---|---|---|
| Whole tables, as before | 470 to 600 ms at 400,000 devices | |
| A chain of deltas | Constant | A new node needs the whole history or a second hash for checkpoints. A merge of two branches has no single predecessor |
| LtHash | Constant, with no memory for each record | 2 KiB of XOF output for each record, seconds for each start. The crypto library does not have it |
| A Merkle trie with one record in each leaf | Logarithmic | About 200 bytes and 3.4 hashes for each record |
| **The same with buckets of 32** | 0.2 ms | About 70 bytes and 2.1 hashes for each record |

The trie's shape depends only on the set of records, so a whole directory and any sequence of deltas give the same root. A
signed log can later put that root in each entry without changing it.

## Results

Each device has an enrollment record, and a tenth are revoked. An update is one revocation, and its time is the median of
nine. Release builds of `de75b2e` and of this design ran alternately three times, on three CPUs of a Xeon whose other CPUs
were busy. The ranges cover the three runs.

| | 40,000: before | After | 400,000: before | After |
|---|---|---|---|---|
| A node applies an update, ms | 41 to 43 | 0.10 to 0.13 | 471 to 603 | 0.18 to 0.22 |
| The authority signs it, ms | 19 to 22 | 0.05 to 0.06 | 258 to 332 | 0.09 to 0.10 |
| A relay encodes it for a peer, ms | 1.8 to 2.4 | 0.4 to 0.5 | 34 to 46 | 11 to 21 |
| Loading the whole directory, ms | 136 to 155 | 135 to 144 | 1,383 to 1,605 | 1,137 to 1,817 |
| Encoding the whole directory, ms | 19 to 26 | **29 to 39** | 277 to 407 | **375 to 491** |
| Its size, MB | 5.8 | 3.2 | 58.4 | 32.2 |
| Resident memory after loading, MB | 17 | 17 | 165 | 135 |

The size falls because a ciphertext is no longer base32 in several names. The trie and the shared tables were not measured
apart: with only one of them, the clone or the hash still takes time in proportion to the directory.

Three costs still grow with the directory. None needs another format on the wire:

- A node rewrites its cache file for each update, which is now a third slower to encode and half as large to write.
- A relay scans the versions of all entries to find a peer's delta.
- The controller's commit scans for edits, and rebuilds its view of the identities.

## Migration

Only a controller can sign, so a node cannot convert its cached directory into one that verifies.

| Option | Result |
|---|---|
| Discard the cache | A relay forgets revocations, a restored controller cannot catch up from it, and a laptop cannot start without a controller. Rejected |
| Convert, and convert back to check the old hashes | Needs a lossless inverse of every hidden name, for good. Rejected |
| **Keep the old tables beside their conversion** | They are saved, forwarded and uploaded whole until a controller signs again, which it does as soon as it has caught up |

The signed message of a head or credential did not change, so issued credentials verify with no second code path, and the
database's digests of known directories stay right. The head does not say which hash it uses. The trie's root therefore
hashes a prefix that is no valid table of format 1, so that neither format can be passed off as the other.

The conversion keeps each entry's version. The controller's first delta then applies to every converted directory, and no
laptop downloads the directory again. The price is that the fingerprints keep their 55 and 60 bits, and the enrollment's
nonce its `0+@`: nodes have no key to encrypt again.

## Wrong guesses

- Keeping only the appended bytes of a signed structure, and encoding the rest again, looked cheaper. It is right only while
  every decoder is canonical, and `Name` is not: it lowers the case.
- The first test of the upgrade took 68 s. It waited for revoked clients to give up, which took one of them 14 s.
  It now waits for the relay's refusal.
