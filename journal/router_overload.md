# A router under overload

## Problem

With 18,000 connections offering 100,000 operations per second to one router, it served a third of what
it serves with a few hundred connections. It refused more commands than it completed, at
`max_running_command_count`, although the shards were nearly idle.

## Cause

Epoll hands out ready sockets in rotation. A shard connection got one read of 256 KiB, about 120 replies,
per rotation through thousands of client sockets, each of which started a command. Commands accumulated
until the limit, and a refusal costs the same two system calls as an answer.

## Options

| Option | Result |
|---|---|
| Refuse earlier | Not built. When the router's own CPU is the limit, every refusal takes the place of an answer. |
| A small limit on running commands, with a queue before it | Not built. One dead shard would hold every slot and stall the others' traffic. |
| A second epoll set for shard connections | Not built. It adds a wake-up callback to every packet, also without overload. |
| When an epoll batch is full, also `poll` the outgoing internal connections | Chosen. It costs nothing until a batch is full. |

One router, 3 shards, 6 s per run, alternating, on a busy host:

| Version | Operations/s | Refusals | Router CPU per operation | Peak memory |
|---|---|---|---|---|
| Before | 11,767 and 8,848 | 110,967 and 104,770 | 83 and 111 µs | 146 MB |
| After | 30,499 and 33,661 | 0 | 30 and 29 µs | 127 MB |
| After, 256 connections, closed loop (one run) | 45,286 | 0 | 22 µs | 36 MB |

Excess requests now wait in their sockets. Refusals remain for the case that they help: shards that are
slow or unavailable while the router has CPU to spare.

## Cold buffers

Throughput at 18,000 connections was still 70% to 84% of that at 256. In the router's profile `memmove` had risen from 2.0%
to 4.9% of its samples. Each connection kept its request buffer and its last reply's buffer, which had left the CPU's caches
by the next request, and the freed reply buffer was then handed to the next command. Both are now freed at once, so all
connections reuse the same few.

`benchmarks/overload.js --peak-duration 5 --duration 8`, 3 shards and 2 routers on 12 cores of a quiet host, one run each:

| Variant | Peak, operations/s | Served | Router memory |
|---|---|---|---|
| Buffers kept | 104,000 | 99,400 | 89 MiB |
| **Buffers freed** | 111,000 | 118,000 | 39 MiB |
| That, and 64 events per turn instead of 256 | 117,000 | 112,000 | 37 MiB |

The peak itself varied from 95,000 to 118,000 between clusters, so these runs establish the memory and only suggest the
throughput. The first row also shows that the 70% came largely from the busy host, or from having one router.

## Smaller turns

One router still served 86% of its peak at 18,000 connections, with its core saturated in both cases. Per operation, its user time
rose from 8.8 to 12.6 µs, spread over functions that first touch a command's memory. Receiving rose from 1.4 to 2.3 µs, and
delayed-acknowledgement timers appeared, because requests wait in their sockets for longer than 40 ms. A saturated turn starts 256
commands, whose frames probably exceed the core's L2 cache.

Separate runs had been too noisy to show a gain from smaller turns. So one process changed its limit every 200 ms. Thousands of
operations in equal times:

| Events per turn | 256 | 128 | 64 | 32 | 16 |
|---|---|---|---|---|---|
| 18,000 connections | 214 | 224 | 239 | 228 | 202 |
| 256 connections | 135 | 136 | 131 | 121 | 103 |

A loop now takes 64 events per turn from a poll that returns 256 until one that returns fewer than 64. A router with fewer ready
sockets never pays the 3%. The kernel's cold sockets and timers remain.

Three runs of 10 minutes on 8 cores then served 97, 91 and 87% of the peak, beside another benchmark on the same disk. They were not
profiled. The peak is taken over 20 s just after the load, so it includes less compaction than the 10 minutes do.
