# I/O threads for a member's routers

## Problem

Behind 200 routers a link carries less than one request at a time, so every request is a `recv` and a `send`. A profile gave the kernel 26 of a
primary's 36 µs for a read. One loop served 20,000 operations/s within the latency targets, 1.6 times its design load, on any machine.

## Method

*The quiet guest* has 32 cores and runs `benchmarks/fan_out.js`: the shard's three members share 8 CPUs, and 200 routers 16. They are paced unless stated. Each figure is one run
of 5 or 6 s, so small differences mean nothing. *The busy host* compiled on all its cores meanwhile. Only its profiles' shares are used.

## What crosses between the threads

| Option | Outcome |
|---|---|
| Several state loops in one member | Not built. Reads would race with fences, and the ownership check with the append. |
| Threads decode requests and encode replies | The first plan, not built. See below. |
| **Threads move bytes; documents cross by reference** | Chosen |

With the sockets gone, all framing and Protocol Buffers code is 9% of the state loop on the busy host, and that includes the log entries, which
cannot leave it. A reused message parses without an allocation. A decoded one would cross between two CPUs' caches in each direction, which I
estimate to cost as much as parsing it. The hand-over of bytes takes 0.9% of the loop.

Bytes also keep every rule in one thread. Pings, duplicates, cancellations, the identity check before a reply and the limit on unsent replies needed
no change, and a thread cannot answer for a hung loop, because it does not know where a frame ends. To the connection's code a thread is a socket buffer of 256 KiB.
Credits return once per 128 KiB, so an ordinary reply is never acknowledged.

I expected to need an arena of jemalloc per thread. Its arena and cache-flush functions were under 0.2% of a primary's samples with one I/O thread, because
a thread allocates only per batch. One arena stays, so freed memory remains reusable by all threads.

## When to use them

Quiet guest, before the shard's point path was rewritten. Cells are the read p99 in ms, and the µs per operation of the state loop and the threads.

| Operations/s | No threads | Threads |
|---|---|---|
| 20,000 | 11.1; 29.9 | 12.9; 23.1 + 20.7, while the hypervisor withheld 1.3 CPUs |
| 30,000 | 9.9; 24.0 | 8.6; 15.5 + 13.7 |
| 50,000 | 68.6 | 13.4; 14.6 + 12.8 |
| 75,000 | Serves 64,700 | Serves 72,700; 13.3 + 6.5 |

So threads add a fifth or more to a primary's CPU time per operation, and two wake-ups to each request. A fixed number that follows the CPUs would charge that
to every member at its design load, where the loop is 40% busy, and to a lone client. Connections therefore move only while the loop is busy.

- The signal is the loop's CPU time, not its wall time. On a host without spare CPUs no loop reaches 70%, and threads would not help there.
- Bulk and maintenance time is subtracted. A range move fills any loop, and would otherwise start the threads every few seconds.
- The threads stop on the request rate too. The same load costs more with them, so a limit on CPU time alone would keep them after a peak.
- A socket moves from one thread to another directly. Through the loop, a change of the thread count would return half of the connections to an overloaded loop for a window.

## Filters and projections

A projection of three fields is about a quarter of a read on the state loop. As a job that travels with the batches, it lowered the loop's time by
13% in one pair of runs at 40,000 reads/s on the busy host, and by 8%, 1% and -17% in three pairs at 30,000, where the extra turns hid it. It always added about 3 µs
on the thread. So jobs move only while the loop is busy without its sockets, where turns are shared.

The job returns to the loop instead of writing its reply, because its work budget may send it to the compute pool, and because the loop accounts for the reply's
size. A thread holds 64 jobs at most. Beyond that the loop does the work, so an overload still forms its queue where admission control measures it.

## Results

Quiet guest, with the shard's new point path. The threads' number was the controller's choice.

| Load | Routers | Read / write p99, ms | State loop, µs | Threads, µs | Threads in use |
|---|---|---|---|---|---|
| Main job, 20,000/s | Paced | 8.1 / 14.7 | 26.0 | 0 | 0 |
| 50,000/s | Paced | 7.4 / 12.8 | 13.4 | 13.6 | 2 |
| 75,000/s | Paced | Read 176, and growing | 10.7 | 11.0 | 2 |
| 50,000/s | Not paced | 3.0 / 4.0 | 13.0 | 31.3 | 4 |
| 75,000/s | Not paced | 4.9 / 6.1 | 11.0 | 28.8 | 4 |
| 100,000/s | Not paced | Serves 96,000 | 10.5 | 11.9 | 3 |
| One key, 75,000 and 100,000 reads/s | Paced | 70 and 279 | | | |
| One key, 150,000 reads/s | Not paced | 2.7 | 5.0 | 24.0 | 4 |

- **The benchmark was the limit at first.** A router is paced only from 1,000 requests a second, so pings made up the difference. With them the routers and the generator were 83 to 88% busy.
  The loop took the same 11 µs in the run that missed and in the run that did not, so I blame the pings, and the shapes now omit them. That leaves
  75,000/s behind paced routers unproven.
- **The state loop is the limit now,** at about 95,000 operations/s. A read takes 5 µs of it, so a write takes about 35, and its profile is flat. 150,000/s requires
  writes of 13 µs. More threads gain nothing.
- **A member's tick is shorter above its design load:** 40 requests, but at least half of the period. At 20,000/s without threads the read p99 fell from 11.1 to 8.1 ms. The new point path
  lies between those two runs, so the gain is not the tick's alone.

## Few routers

I had assumed that a busy loop always gains from losing its sockets. Behind 6 routers a message holds five requests, and it does not:

| 3 shards, 6 routers | All nodes without threads, µs | With threads, µs | Read p99 of each second without threads, ms | With threads |
|---|---|---|---|---|
| 156,250/s | 47.7 | 52.9 | 3, 4, 3, 3, 4 | 13, 33, 8, 8, 6 |
| 187,500/s | 42.9 | 45.4 | 31, 11, 73, 64, 15 | 31, 5, 5, 5, 67 |

The generator was up to 88% busy, so the latencies are doubtful. From three requests per read of a socket, threads now start only at 90% of a CPU.

## Threads of a member that is not paced

At 75,000 operations/s the threads took 26 to 29 µs per operation behind routers that were not paced, and 11 behind paced ones. On 8 CPUs the difference is more than a core.
They now read their sockets every 0.3 ms while the state loop is busy even without them. With two threads at 50,000 operations/s on the busy host, that took their time from 12.3 and 11.4 µs to
8.5 and 7.8, and their wake-ups from 24,000 a second to 4,700. The host was too busy to compare latencies. Below that load they stay unpaced, because a closed loop
would lose throughput with no queue to hide the delay.

## Data races

`scripts/check_races.sh cluster` found none in real processes under faults, with and without TLS, and it reports a counter that I made both threads increment. It first
reported OpenSSL's own certificate cache, whose atomic operations are not instrumented. The build takes 54 minutes of CPU time, so CI runs only the threads' unit tests.
