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
slow or unavailable while the router has CPU to spare. Throughput at 18,000 connections is still about
70% of that at 256; the cause was not measured.
