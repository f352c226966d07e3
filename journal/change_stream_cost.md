# The cost of a change stream and of the archive

## Problem

A stream on the cluster and the archiver together added a median of 8% (-1% to 19%) to the servers' CPU time per operation of the
main job. The budget is 3%.

## Changes

The gain of each of these was not recorded separately.

| Cause | Change |
|---|---|
| Every poll made each idle log commit an empty entry | A primary reserves the ticks after its last entry, which its successors skip, and declares them complete without an entry (ca15dbd) |
| Every 64 events passed through the compute pool, even without a pipeline | Events are built in the reply's buffer (ca15dbd) |
| The archiver's one poll a second read more than the log's cache holds | It polls a busy set in small pieces (b38fe89) |
| Cache misses on old log entries | Prefetch (2c2d9c7) |
| Each poll suspended the ticks of a primary and a router, about 400 more wake-ups a second | A short burst of bulk work keeps the ticks (335723d) |

Together they left 5.5 ± 1.0, 7.6 ± 1.6 and 6.0 ± 1.7% (f2a2411, one shard, eight-core VM, mean and standard error of 40 alternations).
A first run of eight alternations gave -4.0 ± 2.9%: the VM's speed varies by a third between windows, so short runs show nothing.

## The second round and busy shards

With six shards on 32 cores the cost was 0.9 ± 2.9, 1.7 ± 1.3 and 1.6 ± 2.1% (three alternations each), but the p99 delay was 506, 372 and
111 ms, with a write p99 of 442, 950 and 22 ms. The slow writes were not examined. In the third run they do not explain the miss. A poll's
second round held every fetched change until each busy shard had committed once more. Now it closes only the logs without changes, and
the next poll comes after half the interval if a change is still withheld.

| Two shards, alternating runs of ten windows | Delay p50, ms | Delay p99, ms | Added CPU, % |
|---|---|---|---|
| Second round on every log | 41, 36, 37 | 74, 63, 65 | 1.6 ± 1.7, 6.6 ± 4.3, 2.4 ± 2.0 |
| Only on logs without changes | 28, 24, 23 | 57, 55, 53 | 1.9 ± 1.6, 2.0 ± 1.5, 5.8 ± 4.0 |

Three shards then had a p99 delay of 45, 46 and 51 ms, and added 1.3 ± 0.9, 3.0 ± 1.0 and 1.2 ± 1.2% (twelve windows each). The one earlier
run of three shards, 195 ms, was under `perf` and is not comparable. Six shards were not measured again.

## What remains

At f212fed, with 40 alternations: 4.3 ± 2.0, 5.4 ± 1.7 and 5.9 ± 1.2% with one shard, and 6.5 ± 1.8, 5.0 ± 1.7 and 4.2 ± 1.5% with two.
The hope that this is mostly the fixed cost of polls was wrong. In a closed loop (one shard, 256 connections, 62,000 operations/s, 11,700
events/s), the time per operation grew by 4.2 ± 1.3, 7.4 ± 1.3 and 4.4 ± 1.1%. The p99 delay there was 67 to 69 ms.

`perf` samples of 30 windows with and without the readers, in µs per operation, of about 80; an event is five operations:

| Thread | User | Kernel | Largest symbols |
|---|---|---|---|
| The primary's loop | +1.16 | +0.34 | `decode_records` 0.15, `read_reply` 0.13, `memmove` 0.13, `view_payload` 0.11, `operator new` 0.11 |
| The loop of the stream's router | +0.78 | +0.31 | Spin lock release 0.21, `memmove` 0.06, protobuf strings 0.06, `Builder` 0.05 |
| The config primary | +0.22 | +0.23 | About 40 calls a second that return nothing |

An estimate of the roofline: four socket copies of at most 2 KB at 5 GB/s are 1.6 µs per event, and 20 polls a second with 14 socket calls of
10 µs are 1.1 µs. That is 0.5 µs per operation, or 0.7%, against 3.0 µs in the table. No symbol holds a tenth of the difference.

| Option, not built | Estimated gain |
|---|---|
| Shards write finished events into one buffer, and the router splices them | Up to half of the user time, 1.2%. It removes a protobuf message and four strings per change on each side. |
| Followers serve the archiver | No CPU, but half of the primary's share moves to an idle loop |
| The first round skips the config service | 0.3% with one shard, and less with more |

Every baseline here includes the change record that each write logs. Its own cost was not measured.

## On a host that withholds CPU time

The last table of `docs/change_streams.md` is of 9eadc5f. Its worst windows had a p99 of 124 to 199 ms with three shards and 460 to 1,590 ms with six. With
six, the readers lowered the CPU time per operation by 5 to 7%, probably because their bulk work ends the pacing of nearly saturated routers. 9929134
alternated with those runs, and had 1,150, 1,010 and 175 ms in the median window. On another guest, whose host withheld 5 cores, four runs of six shards
ended with an error. The one whose output was kept had served 60,000 of the 75,000 operations/s. An earlier commit had 47, 87 and 581 ms with six shards.

## Idle streams

Each stream polled every primary 20 times a second, and each poll decoded that log. 3,000 streams on a collection that nobody writes, on three shards, two routers and
three CPUs of a busy host, in one run each:

| | Servers' cores without load | Shards' cores at a quarter of capacity, without and with the streams | Read p99, ms |
|---|---|---|---|
| cb28899 | 2.22 | 0.55, 2.18 | 10.9, 45.1 |
| One feed per router | 0.07 | 0.53, 0.59 | 15.0, 13.8 |

| Option | Result |
|---|---|
| A feed of every change | Each router with one idle stream would receive the whole main job. Not built. |
| A feed per collection | Streams on distinct collections would share nothing. Not built. |
| One feed for the union of the scopes, which polls | 200 routers would still decode each log 200 times. |
| Shards push changes and closed times | Shards would keep state and buffers per router, and every failure would need a second protocol. Not built. |
| The union, an open request that only says when to poll, and one summary of the log's tail per primary | **Chosen.** The polls and their checks are unchanged. |

A stream joins the feed and leaves it by its resume token, so the feed needs no back pressure and no errors of its own. An empty batch still waits for a poll that began after its `getMore`;
otherwise a stream would hide an unreachable shard.

A feed that has changes polls every shard with all of its scopes, so thousands of distinct scopes beside a busy one make those requests large. That case, 60 shards and the delay of
events were not measured.

### Behind 200 routers

`benchmarks/fan_out.js --idle-streams 3000` measures the main job before, with and after the streams. A primary's cost depends on the number of routers, so the one run so far had one shard and 200 routers, on three CPUs
of a busy host at 4,000 operations/s. The primary took 62.6 µs per operation with the streams and 60.8 without. That is 7 ms of CPU time a second, about 2% of a primary at its design load, and within that host's noise. The routers
took 370 ms more a second. Their two CPUs were too few to show how prompt events are, and 60 shards remain unmeasured.
