# The dialer and the listener

**Decision.** An attempt wins only when its pinned handshake completes, and the next one starts after a delay that
follows the previous dial and the attempt's own connect time. On a 700 ms link that makes one handshake of 1,450 to
2,158 bytes, where a fixed 250 ms stagger made three of about 3,900, in the same 1.4 s. WebSocket is a fallback of a
route that has connected, and its outer TLS is not verified. A listener gives each handshake stage 1 s before it may
evict it.

Timings are from `measure_dial` over `delay_packets.py` (700 ms round trip, one listener with three addresses), three
runs of each variant. Bytes are IP bytes in both directions.

## When to start the next attempt

An address that accepts and stays silent must cost under a second, so an attempt can win only when its pinned handshake
completes. With the fixed 250 ms stagger of RFC 8305, every attempt on a satellite link then looks silent.

| Stagger | Direct, first dial | Direct, later dials | WebSocket, first | WebSocket, later |
|---|---|---|---|---|
| Fixed 250 ms | 3 handshakes, 3,816 to 3,976 B | 3, 3,656 to 3,976 B | 3, 9,146 B | 3, 9,146 B |
| From the previous dial | 3, 3,656 to 3,976 B | 1, 1,450 B | 3, 9,143 B | 1, 3,283 B |
| Also from the attempt's connect time (chosen) | 1, 2,106 to 2,158 B | 1, 1,450 B | 1, 3,992 B | 1, 3,285 B |

All three take 1.4 s direct and 2.8 s by WebSocket. History fixes the later dials. The connect time fixes the first
one: SYNs still race, but a connection that comes up while a handshake is on schedule waits unused. Both are needed,
because a proxy or a satellite modem can answer the SYN locally. The cost is that a silent address takes 2.1 s to skip
on such a link (three connect times) and not 250 ms.

## Which modes to try

Racing four modes for each address would send outer handshakes to ports that refuse TCP. WebSocket is therefore a
fallback of one route, queued only when that route has connected. A refusal or a 407 ends the route at once, and a wrong
key or a rejection proves that a node answered, so neither has a fallback.

A remembered mode normally corrects itself by failing. WebSocket does not: it also works on an open network, at two
extra round trips. A change of local address was considered as the signal, but it varies by family and target, and
hotels reuse the same private ranges. The dialer retries without WebSocket every 10 minutes.

A network that needs a proxy usually drops direct SYNs. Waiting for them would turn "the proxy wants a password" into
the caller's timeout, so a definite answer is returned 2 s after the last connect becomes overdue.

## The outer TLS is not verified

It carries only link TLS, which is pinned. Verifying it would need the interceptor's CA on each laptop and a correct
clock, and would protect nothing, so there is no `ca_file`.

A wrong guess: offering X25519, P-256 and P-384 looked free. The WebSocket dial measured 3.5 s, five round trips where
four were expected. A packet trace showed a HelloRetryRequest: the rustls server ranks P-384 above X25519 whatever share
the client sent. Without P-384 it takes 2.8 s, and 3,285 bytes instead of 3,850. The first regression test used a
default rustls client, passed with the bug and failed with the fix; the present one uses the dialer's configuration, and
fails when P-384 is restored.

## WebSocket framing

tungstenite's message layer assembles whole messages and keeps its buffers, which a relay would pay for on every tunnel.
Weir uses only its header codec and streams the payload to the reader. That layer was not measured. An idle tunnel
holds 6.7 KB against 3.9 KB for a plain link, and tungstenite's client is the peer in the interoperability test.

## Eviction

"Evict the oldest connection with the least progress" has two faults, both found by reasoning and now covered by tests:

- If connections that stall after a ClientHello fill the table, each new connection is the one with the least progress,
  and the next arrival evicts it. Silent connections therefore go first only while they hold a quarter of the slots.
- In a reconnection storm above the limit, every handshake is evicted before its round trip ends, and none completes.
  A connection therefore gets 1 s in each stage, and arrivals wait in the kernel's backlog.

The second rule has a price: a flood of valid ClientHellos limits admissions to about one table a second. The storm is a
stated requirement, so it wins. There is no limit per address, because a ship shares one.

The memory bound is 128 KiB, although an idle handshake holds under 7 KB, because rustls buffers up to 64 KiB of a
fragmented outer handshake message (70 KB measured). A read allowance around the outer TLS would remove perhaps 40 KiB
from the bound; it was not built.

Another wrong guess: `readable()` on a new connection was meant to defer its buffers, but a silent connection held
4,695 bytes, more than an established link, so the call had returned without data. With `peek` it holds 1,855.

## Real software

Squid 5.7 with Basic authentication, run once with `measure_dial`: both proxy modes connect, and a wrong password gives
`ProxyAuthentication` naming `Basic`. Interception was tested only against a mock, in TLS 1.2 and 1.3.
