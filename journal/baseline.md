# The baseline, its peers and the tuned relay

**Decision.** Every speed claim is a ratio from one alternating run, against the baseline `9f348cb` and against HAProxy
and Tor. In the last such run, at `c578b06`, the busiest relay forwarded 8.26 Gbit per CPU-second on 16 downloads: 2.2
times the baseline's 3.75, 2.1 times HAProxy's 4.02, and 8.9 times Tor's 0.93. The case is now
`scenarios/throughput.toml`.

The baseline is commit `9f348cb`, the first that carried streams end to end. The tuned build is `35b6d28`. Between them
lie the changes of [cell-format.md](cell-format.md), [layer-cipher.md](layer-cipher.md) and
[tls-records.md](tls-records.md), and also a new pacer and changes to credit and to the endpoints.

A [second round](forwarding-path.md#the-second-round) followed, and ended at `c578b06`.

## The final comparison

The baseline alternated three times with `c578b06`, HAProxy and Tor, one network at a time, with the final generator and
3 s windows. The machine was an otherwise idle one with 32 vCPUs of an AMD EPYC Zen 3, whose vCPUs waited under 0.5 s per
run for the host. Gbit per CPU-second of the busiest relay, as median (minimum-maximum):

| Case | Final | Baseline | HAProxy | Tor | Final / baseline |
|---|---|---|---|---|---|
| One download | 7.75 (7.68-7.93) | 4.50 (4.28-4.98) | 4.27 (3.34-4.39) | 0.62 (0.49-0.64) | 1.72 |
| 16 downloads | 8.26 (7.89-8.49) | 3.75 (3.31-4.95) | 4.02 (3.10-4.29) | 0.93 (0.85-1.02) | 2.20 |
| One upload | 7.14 (6.96-7.90) | 4.76 (4.13-5.25) | 4.11 (4.10-4.65) | | 1.50 |
| 16 uploads | 8.19 (6.88-8.26) | 4.76 (3.76-4.76) | 4.05 (3.62-4.11) | | 1.72 |

Goodput in Gbit/s:

| Case | Final | Baseline | HAProxy | Tor | Final / baseline |
|---|---|---|---|---|---|
| One download | 6.39 (6.17-6.43) | 4.38 (4.05-4.75) | 4.00 (3.31-4.16) | 0.05 (0.04-0.07) | 1.46 |
| 16 downloads | 7.02 (6.47-7.08) | 3.62 (3.30-4.80) | 4.01 (3.09-4.28) | 0.87 (0.80-0.96) | 1.94 |
| One upload | 5.50 (5.06-6.13) | 4.22 (3.82-4.58) | 4.00 (3.91-4.34) | | 1.30 |
| 16 uploads | 7.76 (6.72-7.94) | 4.63 (3.74-4.64) | 3.97 (3.49-4.11) | | 1.68 |

- No range of the final build overlaps the baseline's.
- Against HAProxy the runs' own ratios were 1.98, 1.96 and 2.66 for 16 downloads, and 1.99, 1.90 and 2.04 for 16 uploads.
  So the medians' ratios are just above 2, and the ratios' medians just below.
- Two ratios that had been met are now missed, because their denominators rose. The roofline gained the faster cipher, and
  its kernel term on this machine is half of the busy one's. 30,000 circuits rose from 3.45 to 4.29, but 16 from 4.88 to 7.69.
- Tor's single download did not reach its usual 0.6 Gbit/s in these runs. The cause was not investigated.

The sections below are the first comparison, with `35b6d28`.

## Method

One `weir-load bench --duration 3s` launched the four systems in turn, three times, with the tuned build's generator.
It ran on 6 vCPUs of an AMD EPYC Zen 5 virtual machine whose other 26 were busy with builds and tests, so the 11 or more
processes of a network shared too few CPUs. Tor is 0.4.9.11 and HAProxy
2.6.12; both use the kernel's default, BBR, and Weir selects Reno. Values are median (minimum-maximum).

## Gbit per CPU-second of the busiest relay

| Case | Tuned | Baseline | HAProxy | Tor | Tuned / baseline |
|---|---|---|---|---|---|
| One download | 4.72 (4.18-4.98) | 3.98 (3.75-4.18) | 2.64 (2.59-3.12) | 0.60 (0.55-0.69) | 1.19 |
| 16 downloads | 4.63 (4.40-4.71) | 4.82 (4.22-5.16) | 2.56 (2.56-2.71) | 0.60 (0.59-0.68) | 0.96 |
| One upload | 5.09 (5.08-5.31) | 4.85 (4.83-4.92) | 2.96 (2.73-3.16) | | 1.05 |
| 16 uploads | 4.58 (3.88-4.60) | 4.02 (3.80-4.68) | 2.92 (2.82-2.98) | | 1.14 |

## Goodput in Gbit/s

| Case | Tuned | Baseline | HAProxy | Tor | Tuned / baseline |
|---|---|---|---|---|---|
| One download | 3.37 (2.85-3.43) | 3.46 (3.34-3.54) | 2.59 (2.50-2.74) | 0.51 (0.13-0.59) | 0.97 |
| 16 downloads | 3.69 (3.59-3.85) | 3.95 (3.25-4.11) | 2.54 (1.65-2.67) | 0.56 (0.30-0.66) | 0.93 |
| One upload | 3.29 (3.04-3.55) | 3.56 (3.23-3.67) | 2.72 (2.58-2.77) | | 0.93 |
| 16 uploads | 3.53 (3.38-3.93) | 3.29 (3.28-4.16) | 2.65 (1.61-2.85) | | 1.07 |

Tor's uploads are omitted: in the 3 s window they showed 0 to 0.3 Gbit/s, which is not its steady rate.

## Reading

- The gain per CPU-second is 0.96 to 1.19, and only the single streams' ranges separate. Two alternating runs directly
  after the cell and cipher changes had shown 1.11 and 1.28. Whether noise or the later changes took the difference was
  not determined.
- Goodput did not rise, and three of four medians fell by 3 to 7%, within the ranges.
- This CPU has AVX-512, so the largest measured gain is absent: 13 to 31% from ring's AES-GCM on Zen 3.
