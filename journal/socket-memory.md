# Counting kernel socket memory at a relay

**Problem.** `total_buffer_limit` left out the kernel's send queues. 200 clients that stopped reading held 8.7 MB at a 4 MiB relay, and
600 that were cut off in mid-download held 13 to 14 MiB at a 32 MiB relay, beside up to 26.5 MiB reserved.

| Option | Result |
|---|---|
| Fixed `SO_SNDBUF`, reserved at admission | Not built. It ends autotuning, is capped by `wmem_max`, and costs idle links ten times their reservation |
| Measure all sockets each second, and refuse above the limit | Not built. Its work grows with idle sockets, and admitted sockets still grow |
| **Charge at each write, and limit the write** | Chosen |

A socket is measured with `SO_MEMINFO` once the writes since the last measurement could exceed 4 KiB. Only a socket that then holds more
has a timer, of 50 ms, or 1 ms if a write waits, which doubles to 500 ms while nothing leaves. A round handles 64 timers at most.

**The allowance of a client's socket** took three tries. `u` is the unused fraction of what all may hold, `B`.

| Rule | Result |
|---|---|
| `B u^3 / 2`, with `B` only what credit leaves free | Credit takes that first. With 1,000 downloads at 32 MiB, 548 Mbit/s against 897 without a limit (one run each) |
| The same, with `B` half of the pool | One download at 200 ms through a 32 MiB relay: 81 and 82 Mbit/s against 167 and 200 |
| `4 B u^3` | 100 sockets that fill in turn leave the next 5.5 kB of 64 MiB, which fails the unit test |
| **`B (u^3 / 4 + (2u)^8 / 2)`** | One socket gets a quarter of the pool, and the hundredth over 8 KiB |

**Measurements** are of the dev profile on three CPUs of a machine with a load average of 80 to 200, so they show only large effects.
Runs alternated. The links have 300 Mbit/s.

| Case | Without | With |
|---|---|---|
| 600 clients cut off, 32 MiB: peak socket memory (one run) | 14.0 MiB | 5.1 MiB |
| The same: circuits refused when they return | 1 | 104 |
| One download, 200 ms to the client, 512 MiB, Mbit/s | 118, 142, 126 | 145, 92, 103 |
| The same at 32 MiB | 113, 132, 112 | 113, 150, 146 |
| One upload, 100 ms to the connector, 512 MiB | 196, 170, 181, 183, 156, 153, 156 | 6, 238, 144, 168, 205, 122, 129 |
| 16 downloads on loopback, Gbit per CPU second of the relays | 6.3, 5.8, 5.7 | 5.9, 6.1, 5.8 |

The run at 6 Mbit/s is not explained. An earlier series had one at 34 with the limit and one at 29 without. At 512 MiB the allowance is
over 100 MB, and these paths hold under 8 MB.

**On a quiet machine** of 32 cores, de75b2e and a449dfe alternated three times, with the `quick` profile and the cases side by side on
separate CPUs. a449dfe also has the leases and protocol 3. Its third run waited 37 s for the host's CPUs, and no other more than 3 s.

| Case | de75b2e | a449dfe |
|---|---|---|
| `long-link`, one stream at 100 ms, Mbit/s | 388, 388, 383 | 386, 393, 374 |
| The same at 250 ms | 146, 123, 146 | 153, 138, 139 |
| `throughput`, 16 downloads, Gbit per relay CPU second | 7.0, 7.3, 6.5 | 7.6, 7.4, 5.9 |
| One upload, likewise | 7.5, 7.8, 6.3 | 7.2, 7.1, 5.5 |
| `access-link`, hotel, added p99 beside the same client's downloads, ms | 8.4, 8.8, 10.1 | 8.9, 9.6, 15.4 |
| Beside other clients' downloads | 38, 47, 17 | 19, 18, 23 |

Only the upload may have become dearer, by about 6%.

**Cost.** A relay whose pool is below four times a client's bandwidth-delay product now slows that client, where it used to exceed its limit.
