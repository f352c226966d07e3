# Where the time goes at the full size

## Question

One host can give one role its real rate and fan-out, but not all roles at once, and its network is free. So before choosing what to speed up: on
60 shards and 200 routers on separate machines, at which share of the peak does release 0.2.0 stop keeping up, what are the machines doing until then,
and why are the slowest shards slow?

## Method

Commit cb28899, as `make build` builds it, with TLS, authentication, the balancer and a move every 5 s. There were 182 KVM guests with 808 AMD EPYC cores:

| Hosts | Cores each | Each runs |
|---|---|---|
| 61 | 6 | Three members of different sets, normally one primary. `cache_bytes` is 128 MiB. |
| 80 | 4 | Two or three routers |
| 40 | 3 | One load generator, before five routers |
| 1 | 2 | The set-up |

The node counts, the 50,000 ranges and the rate are the full size. **The data is not**: 9 million shipments, 0.3 GB per shard instead of 67. Each rate ran
once, for 40 s, so nothing here shows compactions in a steady state. All traffic passes through user-space tunnels, and the hypervisors withheld about a tenth of all CPU time.

`benchmarks/multi_host.sh` ran the load and then three rates (`RATE_PER_SHARD`), and `multi_host/time_account.js` and `summarize.js` made the figures from
`/proc` samples, the nodes' histograms and the generators' reports. No answer was wrong, and every shipment was verified after each rate.
One generator of 40 missed the start of the run at half the peak. The first attempt at the peak never started, because the verification before it overran.

## The table

| | Load | A quarter of the peak | Half | The peak |
|---|---|---|---|---|
| Work | 9 million inserts of 2 KB | 187,500/s | 365,625/s | 750,000/s |
| Done | 42.9 s | 187,451/s | 365,633/s | 739,678/s |
| Refused with code 462 after two retries | 0 | 3 | 2,249 | 153,086 |
| Elections without a fault | Not counted | 3 | 7 | 0 |
| **Server cores** | 71 | 63 | 83 | **130** |
| **CPU per operation** | 330 µs | 334 µs | 228 µs | **176 µs** |
| **Its limit** | Not counted | | | **52 µs**, 39 cores; about 60 µs with TLS |
| Read, p50 / p99 | | 8.7 / 135 ms | 13 / 221 ms | **21 / 2,228 ms** |
| Write, p50 / p99 | | 8.8 / 124 ms | 20 / 215 ms | 23 / 2,523 ms |
| **Their limit**: an echo over the same two hops, p50 / p99 | | 4.2 / 59 ms | 5.6 / 60 ms | **8.7 / 92 ms** |
| Half / 90% / all of the generators had finished; for a rate, its verification | 41.0 / 41.5 / 42.9 s | 16.3 / 17.1 / 18.5 s | 27.0 / 27.5 / 28.6 s | 29.9 / 31.1 / 33.2 s |
| A primary's loop: computing / in the kernel / waiting for a CPU / asleep, % | 16 / 9 / 6 / 69 | 20 / 10 / 5 / 65 | 26 / 10 / 5 / 59 | **45 / 18 / 13 / 24** |
| A router's loop, the same | 3 / 2 / 2 / 93 | 7 / 5 / 3 / 85 | 10 / 7 / 7 / 76 | 17 / 10 / 16 / 56 |
| A follower's loop, the same | 6 / 4 / 5 / 85 | 4 / 2 / 2 / 92 | 4 / 2 / 3 / 91 | 6 / 3 / 7 / 85 |
| A primary's loop is not asleep: median / 90th / highest, % | 30 / 40 / 46 | 35 / 43 / 49 | 40 / 53 / 70 | **76 / 86 / 91** |
| Members' hosts: Waybill / tunnels and other work / stolen / waiting for the disk / idle, % | 15 / 14 / 12 / 6 / 53 | 11 / 17 / 11 / 4 / 56 | 13 / 19 / 12 / 2 / 54 | 20 / 25 / 9 / 4 / 42 |
| Routers' hosts, the same | 5 / 10 / 8 / 0 / 77 | 7 / 18 / 10 / 0 / 65 | 11 / 24 / 11 / 0 / 54 | 18 / 30 / 11 / 0 / 42 |
| Members' disks are busy; a log sync's mean | 47% | 37%; 0.9 ms | 26%; 1.7 ms | 43%; 1.3 ms |
| A `find` inside a router, mean; of that, waiting for the shard | | 10.63; 10.62 ms | 18.44; 18.41 ms | 38.64; 38.63 ms |

A loop's kernel time is almost all sending and receiving; a one-host profile puts the rest, waiting for events and timers, at a tenth to a fifth of it.

**How the limits are counted.** The CPU limit is that of a program with the same processes, messages, copies, quorum exchanges and synced logs, and no
database: 52 µs per operation at this fan-out, measured in slices on one host. OpenSSL's records add 4 to 10 µs for each of the two hops, counting both ends, and the
client's end is not ours. That limit is of loopback on a quiet host, so it is too low for these machines by an unknown amount. The latency limit is the echo;
a read also needs one round trip to a follower, and a write a log sync.

The load is not a measure of capacity. Its generators keep 16 batches in flight each, and each batch waits for the slowest of about 49 shards, so every loop was
mostly asleep. Its limit was not counted; the tail after 90% was 3%.

## Why the last ones were last

Generators finish together, because each one waits for every shard. The tail is among the shards. At the peak:

| Rank by read p50 | Read p50, ms | Reads/s | Loop running | Loop waiting for a CPU | Cores stolen from its host, of 6 |
|---|---|---|---|---|---|
| 1 | 158 | 9,658 | 63% | 20% | 2.9 |
| 2 | 128 | 11,656 | 66% | 19% | 2.8 |
| 3 | 87 | 10,086 | 71% | 20% | 1.8 |
| 4 | 64 | 9,122 | 73% | 18% | 1.5 |
| 5 | 35 | 10,263 | 66% | 18% | 1.8 |
| 31, the median | 20 | 9,481 | 58% | 10% | 0.4 |

They had slower machines, not more work: only the second had more reads than usual, and each was its host's only primary. The same held at the lower rates. Their
requests then filled the generators' connections, and the wait for a connection is most of the p99 of 2.2 s: the mean inside routers was 39 ms.

The elections had another cause. Over the whole test, 45 primaries handed over because one router of 200 reported that it did not reach them.

## What follows

1. **The tail: move the slow ones' work.** A primary on a machine that loses half of its CPU time must hand over, and until then its excess must be refused at
   once instead of holding connections.
2. **Primaries are busy: give each less to do.** The median loop is awake for three quarters of the time while its host is 42% idle. Sockets and TLS must leave the state loop.
3. **The cost is 2.9 times the limit**, and the aim is 2. Here 71% of a primary's loop time and 63% of a router's is user time, against 41% and 39% on loopback without TLS,
   probably because the tunnels take over the receiver's work and the wake-up. I had expected the kernel to dominate here too. So TLS and the point path's own code matter more on separate machines than the one-host slices show.
4. Disks, followers and the config service limit nothing at this data size.
