# How nodes that share CPUs take turns

## Problem

A [paced](pacing.md) cluster on few CPUs misses the read target of 10 ms once they are about two thirds busy. Up to 6 ms is the wait for
two ticks. The rest is the wait for a CPU, five times per read: router, primary and follower, then primary and router again.

## Options

2 shards and 6 or 7 routers on an 8-core guest. A script changed the threads' attributes every 3 s within one run. Cells are medians of
five to eight periods: the loops' and log threads' µs per operation, and the read p99 in ms. The guests' speed drifts by up to half.

| Variant | 3 CPUs, first guest | 3 CPUs, second guest | 4 CPUs |
|---|---|---|---|
| **Default scheduling** | 85, 14.0 | 124, 20.1 | 63, 7.1 |
| Slices of 0.1 ms for members' loops and log threads | 93, 17.9 | 126, 23.7 | 72, 7.2 |
| The same for followers and log threads only | 91, 13.5 | | |
| Slices of 0.1 ms for every loop | 87, 15.5 | | |
| `SCHED_BATCH` for every loop, so that none preempts another | | 121, 28.3 | 77, 7.5 |
| That for routers and primaries, and short slices for the rest | 83, 14.8 | | |
| Routers on two CPUs and members on the other two | | | 75, 8.2 |
| That, with each router on one CPU | | | 64, 7.6 |

None beats the default beyond the noise, and short slices add context switches. [Aligned ticks](pacing.md#which-inputs-wait) were worse.

## Wrong guesses

- **Demotion by preemption.** The scheduler times a request on the wall clock, and 0.8% of a router's requests became bulk work on 3
  CPUs, which is just where the p99 lies. I subtracted the time without a CPU. The p99 was 24.7, 8.7 and 13.9 ms on three guests, against
  23.9, 8.0 and 10.4 without that, so it was not kept.
- **Pacing that switches off under a shortage.** Forcing it on gave 27.3, 7.9 and 11.2 ms in the same runs.
- **TLB misses.** Twenty processes exceed the six address spaces that Linux keeps per CPU, so I expected huge pages to gain more than
  [they had](event_loop.md#code-layout). With three clusters at once, huge pages for the code saved 6%, for the heap 2%, and for both 10% on
  one guest and nothing on another. The code needs a file system with huge pages, and the heap made a router 9 MiB larger.

## What is left

The profile is flat. On 2 saturated CPUs half of the samples are in the kernel, and no function of Waybill has 1%. Compactions add up to
0.9 CPUs for tens of seconds, which a run of under a minute does not show.
