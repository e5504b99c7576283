# What the fixes of 0.2.0 cost

Release builds of `cdf109b` and `a6bc659` alternated three times on an otherwise idle virtual AMD EPYC with 32 vCPUs. Nothing was tuned.

```sh
weir-load scenario scenarios/throughput.toml
weir-load scenario scenarios/access-link.toml --variant same-down,hotel
```

| Case | Figure: median (range) | `cdf109b` | `a6bc659` |
|---|---|---|---|
| 1 download | Mbit/s | 6,697 (6,491 to 7,343) | 6,340 (5,539 to 7,756) |
| 16 downloads | Mbit/s | 6,711 (6,025 to 7,542) | 7,002 (5,518 to 7,644) |
| | Client's Gbit per CPU second | 4.87 (4.82 to 5.82) | 4.52 (3.48 to 4.65) |
| | Connector's Gbit per CPU second | 6.02 (5.39 to 6.71) | 4.69 (3.95 to 5.16) |
| | Relays' Gbit per CPU second | 7.68 (7.61 to 7.79) | 7.33 (5.80 to 8.06) |
| 1 upload | Mbit/s | 4,935 (4,138 to 5,393) | 4,977 (4,925 to 6,066) |
| 16 uploads | Mbit/s | 7,106 (6,632 to 7,142) | 6,849 (5,790 to 7,419) |
| Hotel | Mbit/s | 4.46 (4.46 to 4.47) | 4.47 (4.46 to 4.47) |
| | Keystrokes' added p99, ms | 8.38 (8.38 to 8.64) | 8.06 (7.78 to 8.90) |

With 16 downloads, the connector moves 22% less data per CPU second, and the client 7% less. The ranges of every other figure overlap, including the CPU figures of the other cases. Three runs that vary this much cannot show a small cost.
