# What 0.1.0 cost on a slow or metered link

These figures were in the manual. They predate the 256-byte cell and sessions over subflows, and the ignored tests of
`crates/weir/tests/networks` that printed them exist at `05f4764`.

The run needs 4 GB of free disk space. The figures are from the test profile on a virtual AMD EPYC with 32 vCPUs, with six
relays in one region. Bytes are IPv4 bytes in both directions on the client's access link, in the mode
`direct`.

| Quantity | Conditions | Figure |
|---|---|---|
| A keystroke and its echo | 36 bytes each way, every 170 ms | 2,318 bytes |
| A 1 GB download | 100 Mbit/s, 20 ms | 1,124 MB down, 27 MB up |
| An idle day, at the rate of the 15 minutes after the last stream | Extrapolated from 5 minutes | 4.8 MB |
| An idle day after that | The same | 1.4 MB |
| A day with an open, idle stream | The same; the heartbeat is then 1 s | 23 MB |
| From starting `weir connect`, with no client running, to the first echoed byte | 700 ms; five runs | 7.04 round trips, 19 KB |
| The same at 40 ms | 40 runs | Median 339 ms, maximum 411 ms |
| The same with one relay of six accepting and staying silent | 40 runs | Median 342 ms, maximum 645 ms |
| One download | 50 Mbit/s, 700 ms; after the first 20 s | 32 to 33 Mbit/s |

Seven round trips is the minimum: TCP, TLS, four handshakes and the open. On the 700 ms link, Linux's default 4 MiB
limit on a send buffer (`net.ipv4.tcp_wmem` at the relay) is below the bandwidth-delay product.

A 4 GB download with curl through `weir dev` took 22 s and had the right SHA-256. Resident memory, in MB, before it and
at its highest in each quarter:

| Process | Before | 1st | 2nd | 3rd | 4th |
|---|---|---|---|---|---|
| Client | 16.4 | 26.8 | 26.1 | 25.4 | 26.0 |
| Connector | 17.0 | 22.2 | 22.2 | 22.2 | 23.2 |
| Relays on the path, maximum | 17.3 | 18.8 | 18.8 | 19.4 | 21.0 |
| Other relays, maximum | 17.5 | 17.5 | 17.5 | 17.5 | 17.5 |
| Controller | 20.3 | 20.3 | 20.4 | 20.4 | 20.4 |

## Checking the macOS build from Linux

```sh
AWS_LC_SYS_PREBUILT_NASM=1 cargo build -p weir --no-default-features --target x86_64-pc-windows-gnu
CC_aarch64_apple_darwin=WRAPPER AR_aarch64_apple_darwin=AR_WRAPPER \
    cargo check -p weir --no-default-features --target aarch64-apple-darwin
```

`WRAPPER` is a script that runs `zig cc -target aarch64-macos -mcpu=apple_m1` without the `--target`, `-arch`, `-march`
and `-mmacosx-version-min` options that it gets, and `AR_WRAPPER` runs `zig ar`. Wine 8.0 lacks `bcryptprimitives.dll`,
which Rust programs import, so that run had a stand-in whose `ProcessPrng` calls `RtlGenRandom`.
