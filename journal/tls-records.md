# TLS records

**Decision: rustls performs the handshake, and records are sealed and opened in place,** using the secrets from
`dangerous_into_kernel_connection`. The cipher is the widest [AEGIS](#aegis) that both CPUs accelerate. The sections
before that one were measured with AES-128-GCM, which remains the fallback. In place, 16 KiB records cost 249 ns per KiB
forwarded against 411 through rustls's buffers, and an idle link 2 KB against 37. AEGIS then took a relay from 4.27 to 5.60
Gbit per CPU-second.

## Problem

A relay opens and seals every byte once, which is the second largest term of the
[roofline](event-loop.md#the-roofline). It also holds about 10,000 mostly idle client links, and each buffer of a link
counts against its memory limit.

## Method

`cargo run --release -p weir-roofline -- tls --runs 9` at commit `24e8d2a`, on a virtual AMD EPYC (Zen 5) shared with
other work; rustls 0.23.49, `aws-lc-rs` 1.20. Each option is the server of an in-memory TLS 1.3 connection. The client
is always rustls's buffered API, so the in-place records are checked by an independent implementation. Values are
nanoseconds per KiB, as median (minimum-maximum) of alternating runs, and include one clock read per record.

## Results

| Option | Seal, 16 KiB | Open, 16 KiB | Seal, 1 KiB | Open, 1 KiB | Heap bytes when idle |
|---|---|---|---|---|---|
| rustls buffered | 177 (170-187) | 234 (222-245) | 702 (681-719) | 703 (677-717) | 36,664 |
| rustls unbuffered | 176 (171-184) | 162 (161-167) | 640 (627-680) | 619 (594-634) | 3,626 |
| In place | 124 (121-128) | 125 (121-129) | 410 (388-422) | 420 (397-432) | 2,187 |

An earlier series was faster and varied more. Its 16 KiB seal and open were 118 (104-187) and 150 (131-236) buffered,
140 (104-180) and 129 (92-169) unbuffered, and 90 (70-141) and 93 (74-141) in place.

Heap bytes come from the C allocator, so they include aws-lc's keys. They are measured after one 16 KiB record in each
direction, without a client certificate, and exclude the caller's own buffers.

AES-256-GCM in place costs 142 (136-146) to seal and 142 (135-147) to open, 35 ns more per KiB forwarded. It is
rustls's first choice by default, so the suite order must be set explicitly.

## Why in place

- It saves 160 ns per KiB forwarded against the buffered API and 90 against the unbuffered API: about 16% and 9% of
  the roofline. The in-place figure assumes that cells are written directly into the record. If they are assembled
  elsewhere first, one more copy (about 20 ns per KiB) reduces both gains.
- **Wrong guess: the unbuffered API does not copy.** In 0.23 it copies each received payload into a new `Vec`, and
  its seal costs the same as the buffered API's. It does fix the memory use.
- The buffered API retains 37 KB per link, or 367 MB for 10,000 links, against 22 MB in place. Its `read_tls` also
  grows its buffer by 4,096 bytes at a time. The benchmark reads from memory, so the buffered figures contain copies
  where a socket would have system calls.
- A 1 KiB record costs 3.3 times as much per byte as a 16 KiB record. Filling records matters more than the API.

The cost is code that rustls would otherwise supply: framing, padding, alerts, key updates and the limit on records
per key. The benchmark implements only application data records.

## CPUs with VAES and no AVX-512

**Wrong guess: aws-lc is the fastest AES-GCM everywhere.** On an AMD EPYC Zen 3 the roofline's TLS term was 505 ns per
KiB instead of about 220, the largest term, and a relay was barely ahead of HAProxy. aws-lc 1.20 has vector AES code only
for AVX-512. ring 0.17.14 has it only for AVX2. Seal and open on Zen 5, in ns per KiB, as the median of one series each:

| aws-lc, AVX-512 | ring, AVX2 | aws-lc with AVX-512 masked by `OPENSSL_ia32cap` |
|---|---|---|
| 225 | 454 | 949 |

Records then used ring if the CPU has VAES and no AVX-512, and aws-lc otherwise. Gbit per relay CPU-second on Zen 3
([series B](forwarding-path.md#method)):

| Library | 16 downloads | 16 uploads | One download |
|---|---|---|---|
| aws-lc | 4.14 (3.56-4.59) | 3.92 (3.61-4.94) | 4.99 (3.83-5.53) |
| ring | 5.42 (4.27-5.81) | 4.65 (4.20-5.61) | 5.62 (5.31-6.53) |

The cost was a second cryptography library, whose last release was in March 2025. AEGIS made it unnecessary.

## AEGIS

AES-GCM was still 15 to 18% of a relay's profile. Commit `7da1b89` added the suites of draft-denis-tls-aegis. Gbit per
relay CPU-second on Zen 3, which negotiates AEGIS-128X2 ([series C](forwarding-path.md#the-second-round)):

| Cipher | 16 downloads | 16 uploads | One download |
|---|---|---|---|
| AES-128-GCM from ring | 4.27 (3.55-5.37) | 4.99 (3.12-5.09) | 5.38 (4.34-6.00) |
| AEGIS-128X2 | 5.60 (4.31-6.71) | 5.75 (4.29-6.51) | 5.97 (4.46-6.76) |

It was ahead in 16 of the 18 pairs, and is the largest gain of that round. On Zen 5, with AEGIS-128X4, opening records
fell from 7.3% of the profile to 3.6%.

The suites have a 16-byte IV, and rustls 0.23 derives 12 bytes.

| Option | Verdict |
|---|---|
| Pad the 12-byte IV with zeros | Not built: it is not the draft's construction |
| Keep AES-GCM for the handshake and switch to keys from a TLS exporter | Not built: it needs a negotiation and a key update of Weir's own |
| Declare a 32-byte key, and let the suite's HKDF answer that request with the standard key and IV | Chosen. The bytes on the wire are the draft's, and its example values are a test |

The costs: the specification is a draft, the two wide variants have no assigned identifier, and no independent
implementation was available to connect to. A middlebox that rejects an unknown suite would push the dialer to WebSocket.
