# The baseline, its peers and the tuned relay

The baseline is commit `9f348cb`, the first that carried streams end to end. The tuned build is `35b6d28`. Between them
lie the changes of [cell-format.md](cell-format.md), [layer-cipher.md](layer-cipher.md) and
[tls-records.md](tls-records.md), and also a new pacer and changes to credit and to the endpoints.

## Method

One `weir-load bench --duration 3s` launched the four systems in turn, three times, with the tuned build's generator.
It ran on 6 vCPUs of an AMD EPYC Zen 5 virtual machine whose other 26 were busy with builds and tests, so the 11 or more
processes of a network shared too few CPUs. **It has not been repeated on a quiet machine.** Tor is 0.4.9.11 and HAProxy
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
