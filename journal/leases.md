# Leases, failover time and idle sets

Leases have been removed; the [last section](#without-leases) says why.

## Problem

Reads must be linearizable, a failover may stall writes for 500 ms, and hundreds of idle replica sets must share two
cores. Short timeouts serve the second aim and defeat the third.

## Leases against a quorum exchange per read

`benchmarks/replication.js --duration 3`: one shard, 12,500 operations/s, median (range) of 3 alternating runs on a shared
host with a load average of 25 to 50.

| Variant | Members' CPU, µs per operation | Read p99, ms |
|---|---|---|
| **Lease** | 56.7 (44.5-58.8) | 2.6 (2.1-27) |
| Batched quorum exchange (`use_leases=false`) | 71.0 (65.8-71.6) | 7.6 (5.1-26) |

The lease costs no message: the primary stamps each reply, and the follower echoes the stamp in its next pull. The switch
is for hosts whose clock rates cannot be trusted.

## Idle sets

A 300 ms timeout needs a heartbeat every 75 ms: 53 messages per second and set. A set without requests instead announces
one heartbeat per second, which is 4 messages, and lets its lease lapse. That alone would make its failover take 1.3 s. So
a router's question "who is primary?", a pre-vote or a broken connection makes a follower demand a heartbeat within 150 ms.

Idle heartbeats are too rare to prove a follower's lag, because a pull waits at the primary for up to two of them. A follower
that cannot prove its lag therefore asks the primary for a confirmed commit index before it refuses a read.

## Failover

`benchmarks/failover.js --documents 50000`: the longest request to the affected shard in ms, median (range) of 3 runs, with
no client error or retry. The host was shared, which is why the "No fault" column is not near zero.

| Election | Load; host's load average | No fault | Kill | Pause | Step-down |
|---|---|---|---|---|---|
| The vote file is replaced by a rename; the candidate syncs, then the voters do | 50% of peak; 60-80 | 38 (28-47) | 411 (392-431) | 425 (425-440) | 29 (17-43) |
| **The vote is overwritten in place; all sync at once** | 70% of peak; 40-60 | 66 (29-79) | 359 (339-430) | 368 (339-373) | 52 (44-57) |
| The same | 70% of peak; 15-25 | 14 (13-18) | 351 (342-352) | 347 (326-356) | 34 (9-40) |

The change replaces four serial syncs, two of them of a directory, with one. The rows were not measured alternately or at
one load, so they do not prove its gain. A step-down met the 20 ms target in one run of the last three. In those runs the
other shards' longest request was 28 ms (9-45), so this host does not show how much of the rest is the step-down itself. In
the simulator it takes less than 20 ms.

## The election timeout

The rows above used 1,024 connections, so most requests of a stall waited in the generator. With enough connections they
wait in the cluster, and the new primary serves thousands of them with a cold cache. `benchmarks/failover.js`, 2 shards on 5
cores of a busy host, 8,000 connections, one run each, in ms:

| `election_timeout_ms` | Kill | Pause | Cut-off |
|---|---|---|---|
| 300 | 520 | 478 | 537 |
| **200** | 326 | 352 | 383 |

So the default is now 200 ms, and the figures above that name 300 ms describe the earlier default. The cost is a heartbeat
every 50 ms instead of 75, and an election when a primary is silent for 200 ms. No overload run in [the table of stalls](stalls_before_0_2_0.md) had one.
On separate machines that was too short, so it now adapts; see [election_timeout.md](election_timeout.md).

The cut-off drops a real process's packets. All local nodes share one address, and a member's outgoing connections have no
fixed port, so the member runs under its own user ID and a routing rule selects that ID. Dropping only the packets to its
port would leave its announcements to the followers intact.

## Without leases

A lease assumes that the primary's clock runs while it is paused. A paused virtual machine's does not, so a deposed primary served
stale reads (`tests/faults/paused_machine.test.js`). No switch remains: with leases, every member withholds its vote for 200 ms, which
made a killed primary cost 208 ms instead of 46.

The first table overstates the price of a quorum exchange, because it started one for every turn and asked both followers. Now one
exchange is in flight, it asks one follower, and while writers overlap it leaves with their batch.

`benchmarks/replication.js --duration 4`, three alternating runs each, at a load average of 100:

| The exchange on a busy shard | Members' CPU, µs per operation | Read p99, ms |
|---|---|---|
| Is the batch's pull reply and the next pull (the parent of 7863bcc) | 53.8, 59.6, 58.6 | 426, 47, 77 |
| The same, and a heartbeat when it is late (not kept) | 57.6, 61.5, 58.8 | 35, 22, 24 |
| **Is a heartbeat that leaves with the batch** | 60.5, 61.5, 60.8 | 15, 14, 15 |

A pull waits for the follower's sync, so sharing it saves about 2 µs and puts reads behind a disk. At saturation the heartbeat costs
nothing measurable. `benchmarks/compare.js --documents 100000 --duration 4`, median (range) of three rounds on the same host:

| Commit | µs per operation | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 8e007cf, the first without leases | 97 (85-108) | 30 (25-48) | 42 (33-96) |
| The parent of 7863bcc | 100 (95-102) | 32 (21-34) | 40 (32-43) |
| **7863bcc** | 90 (86-102) | 15 (15-18) | 64 (44-78) |

These figures deserve a quiet host.

The same pause stops a follower's measure of its lag. It now also compares the hybrid time of its last sample with the one that
requests bring. A difference only makes it ask the primary, since an idle set's time legitimately falls behind the cluster's.
