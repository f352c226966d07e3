# Writes that exceed a quantum or a log entry

## Problem

A write was evaluated on the event loop and logged as one entry. On commit b21c06d, replacing a 15 MiB document raised the main
job's read p99 to 1 s, and a document with 200,000 indexed elements caused elections. Deleting a document with 105 MB of index
entries exceeded the largest entry and aborted the primary. The limit on entries applied to each change, not to the document.

## Options for the oversized entry

| Option | Verdict |
|---|---|
| Only limit the document's total | Needed, but documents that are already stored must stay deletable |
| Remove the entries first, in slices | A crash in between leaves a document that indexes do not find |
| Remove the document first, and tolerate dangling entries | Every reader and unique check must verify its entries |
| Log "remove the entries of this document" | Logs intent, and every member computes 100 MB on its loop |
| Commit the payload in fragments, then one small entry that consumes them | Built |

Only the last was built, so the others have no figures. It also solves the latency problem: a 15 MiB entry holds up every later
entry for as long as its sync and transfer take, however it was evaluated. Fragments are ordinary keys, so restarts and rebuilds
need no new state. The price is one commit for each 256 KiB, and a second write-back of fragments that are in a frozen buffer.

## Evaluation in the background

A step already repeats after a cache miss, and checks ownership and the session again. A large write is one more kind of miss.
The repeated step uses the prepared result if the schema, the shard version and the predecessor are unchanged. A first-in,
first-out lock on the document prevents starvation; correctness does not depend on it.

Size does not predict the cost of an expression, so a small write is first tried with the work budget of one quantum.
More than 256 changed entries of one index become one sorted run, which can now hold removals. More than 256 unique keys are
checked in a snapshot, under a watch of later writes, which removed the limit of 1,024.

## Results

`benchmarks/predictability.js` on an otherwise idle 32-core guest, one run each. The targets are 10 ms, 25 ms and 50%.

| Neighbour | Commit | Read / write p99, ms | Its share of its own throughput |
|---|---|---|---|
| None | cff575d | 3.0 / 3.3 | |
| One client replaces 15 MiB | cff575d | 6.3 / 7.0 | 79% |
| 32 clients replace 15 MiB | cff575d, c9f008f | **91 / 96**, **59 / 70** | 147%, 198% |
| 32 clients replace 1 MiB | c9f008f | 4.0 / 5.8 | 80% |
| `$push` to 8 MiB | cff575d | 4.9 / 5.6 | 89% |
| 200,000 indexed elements | cff575d | 5.1 / 5.9 | 74% |
| Batches of 100,000 updates | c9f008f | 8.1 / 9.6 | 79% |
| 2,000 writers on one document | cff575d | 8.8 / 9.7 | 91% |
| 64 slow regular expression scans | cff575d, c9f008f | **246** / 5.6, **24 / 29** | **0%**, 87% |
| Index build | cff575d, c9f008f | 5.1 / 6.7, 4.8 / 5.6 | 76%, 93% |

Between the two commits, bulk writes began to wait for room in the write buffers, because the stall records showed the apply
path waiting for write-backs. Scans got four threads in place of one, on which they had all timed out. The index build began to
pay the I/O budget, which lowered its speed alone from 1.75 to 1.42 builds per second.

## What went wrong

- Ending a step at the scheduler's quantum made a step with a slow set-up stage one document per commit, and an index build of a
  million documents did not end in a minute. The quantum now counts from the first item.
- Memory is not within its bound. With `cache_bytes=256MiB` the bound is 370 MiB. Inserting 32 documents of 15 MiB peaked at
  690 MiB on the primary and 650 MiB on a follower, and 32 concurrent replacements, whose requests wait in memory, at 1,500 MiB.
  Two indexes on a million documents peaked at 488 MiB on the primary. Each is one run, and the allocations were not profiled.

## 32 clients that replace 15 MiB

The main job's read p99 was 41 ms, with an election. I expected the shard's queue to be the cause. A preloaded library that samples the
loop's stack in every turn above 2 ms showed the routers instead: 2.3 and 2.6 s of such turns in 8.7 s, the longest of 83 ms, nearly all
in page faults. A huge page of new memory costs 5 to 10 ms in this virtual machine, and a request touched three new buffers of 15 MiB:
received, copied and serialized. Beyond 64 MiB of queued output it was refused, and copied again for each retry.

The changes are cumulative. Each row has one to five runs on noisy guests with 8 cores, which this case saturates.

| Change | Read p99, ms | Other effects |
|---|---|---|
| Before | 54 to 91 | Longest turn of a router: 83 ms, 79 of them on the CPU |
| Buffers are faulted in the background; requests are sent from their own memory | 58, 122 | Less than 10 ms on the CPU in the longest turns. The faults now starve the loops of CPUs. |
| A router sends each shard one large statement at a time | 69 to 147; 7 to 25 from the third second on | A primary peaks at 840 to 1,080 MiB with the default cache. Hand-overs remain. |
| One thread prefaults; small writes never wait for a write-back; the [I/O budget](io_budget.md#shares-by-bytes) no longer starves ingestions | 24, 24, 120 | No election. The longest write falls from 300 to 500 ms to 52 and 71 ms in the two quiet runs. |

- The hand-overs were write-backs that made no progress for 200 ms to 3 s.
- The long writes were small ones that a preemption had made bulk work, so that they waited for room in the memtables. I inferred that
  from their number and length, and did not trace one.
- I rejected admitting large requests before they are read. It would bound a router's memory too, but a slow sender or a dead shard
  would then block all large requests, and loaders that send 48 MB would run one at a time.

## A slow filter on documents that keep changing

On a busy host, the loop took 20 to 26% of such an `updateMany`, where its test allows 20%. I first blamed the test's concurrent writer, but without that
writer's time the share was still 21 to 24%. The write tried the filter on the loop for a quantum for each changed document, although it had already
found it slow. It now goes to the background at once, and the unchanged test passed four runs of four on that host.
