# The fewest CPUs: results and what is still missing

## Problem

The goal was 2 CPUs instead of 5 for 3 shards and 10 routers at 37,500 operations/s. [Pacing](pacing.md) cut the cost on spare CPUs by 42%.
It did not lower the count, and under a shortage this release costs more than b21c06d.

"New" is commit 2427b24 with the stall patch described below. All builds are those of `make build`. b21c06d and the baseline a1fd0de have their
default settings, so b21c06d reads under a lease. Versions alternated, and cells list the runs in order.

## An idle guest with 32 cores

| On 12 CPUs | New | b21c06d |
|---|---|---|
| 37,500/s, µs per operation; new for 180, 180 and 177 s, b21c06d for 20 s | 80.1, 81.4, 81.5 | 133, 142, 140 |
| Its read p99, ms | 7.1, 7.2, 7.1 | 0.75, 0.83, 0.76 |
| Its write p99, ms | 17.4, 17.7, 17.4 | 2.9, 3.3, 3.0 |
| A lone read, µs | 287, 367, 335 | 173, 185, 185 |
| A lone write, µs | 847, 1,055, 983 | 767, 863, 879 |
| 2 saturated routers for 8 s, µs per operation | 46.0, 49.0, 53.5 | 36.1, 37.3, 38.3 |
| 6 shards with TLS at 75,000/s for 20 s, read p99 in ms | 8.6, 18.2, 12.9 | Not run |

## Guests with 8 cores

The generator had 2 cores, or 3 with TLS, and may add to these latencies.

| | New | b21c06d | a1fd0de |
|---|---|---|---|
| 2 CPUs, 15 s, operations/s | 20,500, 17,400, 16,600 | 30,200, 32,600, 30,400 | 18,100, 21,700, 19,800 |
| 4 CPUs, 15 s, read p99 in ms | 45, 219, 158 | 30, 117, 16 | 2,490, 160, 135 |
| 5 CPUs, 180 s, read p99 in ms | 1,163, 274, 15.2 | 28.4, 13.6, 9.1 | Not run |
| 6 CPUs, 180 s (a1fd0de 20 s), read p99 in ms | 27.1, 26.6, 23.0 | 36.9, 26.1 | 93, 145, 236 |
| 6 shards with TLS on 5 CPUs, 20 s, operations/s | 37,000, 39,200, 42,500 | 53,600, 53,900, 57,800 | Not run |

## Where the time goes

Two CPUs supply 53 µs per operation, and the [floor](pacing.md#the-floor) takes 33 of them. Routers alone take 43. In a profile on 4 CPUs, the
loops had 43% of the samples in Waybill, 31% in the kernel and 5% in libc. The largest functions were the kernel's wake-up and context
switch (8%), LZ4 (3.3%) and `memmove` (3.0%). None of Waybill's had more than 1.3%.

On 2 overloaded CPUs, new against b21c06d, routers took 53 against 36 µs, primaries 31 against 14, followers 12 against 5, and log threads 8
against 4. Wake-ups per operation were 0.47 against 0.18, so batches are smaller. The cause is not established. The candidates are the quorum
exchange for reads, and the turn's budget and a request's quantum, which both run on the wall clock and so expire during a preemption.

Without leases, b21c06d costs about as much at saturation as the new code, so the exchange probably explains most of that regression.

| 2 routers on a small guest, µs per operation | New | b21c06d | b21c06d without leases |
|---|---|---|---|
| Three clusters at once, 8 s; an earlier commit of that day | 88, 82 | 73, 78 | 90, 93 |
| In turn, 6 s | 62, 48, 76 | 36, 54, 60 | 43, 73, 77 |

## Options

- **The optimized build** took 55, 49 and 74 µs in that last row, which is within the drift.
- **Ticks of 2 ms** on 4 CPUs gave a read p99 of 80 and 11.0 ms, against 48 and 12.7 ms with 3 ms, for 94 and 85 µs against 88 and 84. Not kept.
- **Hand-overs under overload.** On 3 CPUs a finished read waited for up to 630 ms for the loop, which counted as a stalled disk. One
  shard changed its primary three times in 20 s. With the longest queue delay subtracted from the read stall, four runs of 10 s had no
  hand-over. That patch was dropped for the [more general filter](progress_rule.md), which subtracts the same delay from every disk stall.

## The count on an idle guest with 32 cores

a550612 and b21c06d alternated. Runs of 6 s found the first count that met the targets, and runs of 180 s then began at that count. The baseline was not run.

| | a550612 | b21c06d |
|---|---|---|
| Fewest CPUs | 4, 5, 4 | 5, 4, 4 |
| On 4 CPUs: read p99, ms | 8.0, 18.7, 9.9 | 120, 6.7, 5.8 |
| On 4 CPUs: µs per operation | 70, 78, 73 | 86, 93, 92 |
| On 4 CPUs: wake-ups per operation | 0.55, 0.50, 0.54 | 0.57, 1.12, 1.20 |
| On 3 CPUs for 6 s: read p99, ms | 13.6, 10.2, 15.7 | 14.1, 7.6, 10.8 |
| A lone read, µs | 287, 275, 347 | 193, 169, 191 |
| A lone write, µs | 839, 799, 1,020 | 871, 791, 943 |

The host withheld half a core in b21c06d's first run. So pacing saves a fifth of the CPU time on 4 CPUs, but it spends the latency that a smaller count
would need: the median read takes 4.3 to 4.9 ms against 1.2 to 1.4. An unpaced loop batches by itself once CPUs are scarce. Two CPUs would need 40 µs per
operation by the floor's estimate, and the least measured was 61.

A lone read of b21c06d is two round trips, so one takes at most 95 µs. The limit of 20% plus one round trip is then about 325 µs, which two runs of three met.

b8f0443 then kept busy loops paced. The count was not measured again: the host withheld 3 to 5 cores under load at that time. With 6 shards behind only
2 routers at 75,000 operations/s, it costs 88 µs per operation against 78 to 79 (three alternating runs), and the write p99 was 195, 85 and 29 ms against 315, 778 and 35.
