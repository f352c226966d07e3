# One budget for maintenance

## Problem

Compactions had a table of six pauses, the space reclaimer two more durations, deletions a rate, a factor and a limit, and rebuilds
their own setting. None knew of the others, or of the disk: a rebuild took 200 MiB/s from a volume that has 125.

## Options

| Option | Assessment |
|---|---|
| A fixed rate | 64 MiB/s suits a cloud volume, but copying and verifying 67 GB would take 35 minutes on any disk (calculated) |
| A rate that holds log syncs under a fixed latency | The right latency differs by a factor of 20 between disks |
| **A rate that holds the mean latency within twice its value without maintenance** | Chosen. It ranges from an eighth of the setting to all of it, so maintenance always ends. |

These were not raced: the host was too loaded for latencies. `IoBudgetTest` checks the control loop in simulated time.

A compaction cannot yield for ever, so it pays a weight: four times its bytes, halved for each step of backlog. That replaces the
table of pauses. Write-backs stay outside the budget, because requests may wait for them.

## What failed

- The 32 chunks of a copy's window all reserved their time at once, at the minimum rate. The budget then saw no use and never rose.
  Tasks now reserve one at a time.
- A migration made one request for each chunk, and the budget served requests in order of arrival. Beside an expiry scan that
  saturated the budget, the copy advanced by one chunk for each batch of the scan: in the simulator, 4 chunks a second, and it had
  not ended after 30 s. One request for all chunks that had arrived ended it in 6.6 s, until shares by bytes replaced that.
- A finished rebuild kept the source's log pinned until its session expired, which the tests of falling off the log noticed.

## Shares by bytes

In order of arrival, a consumer's share was proportional to the size and the number of its requests. `Mutex` also let a task that
had just released it take it again before the waiters; it now grants in order.

| Option | Assessment |
|---|---|
| Cut each request into equal slices | Not built. A copy with 32 requests in flight would still get 32 shares. |
| Start-time fair queueing, as for the loop | Not built. A consumer of small transfers has no request waiting while it works, so a large one would take each gap. |
| **A backlog per kind of consumer, all draining at equal rates** | Chosen. In `IoBudgetTest`, transfers of 16 KiB, of 4 MiB and 32 concurrent ones of 1 MiB each get a third, within 5 of 240 MiB. |

My first version let a transfer begin once its consumer's backlog was below its own size. Tasks queued per consumer, but RocksDB's
threads did not. So a small read of an ingestion never got past a compaction's large ones, write-backs hung for up to 18 s, and
primaries handed over. Threads now queue too.

## Backups

A backup of 400 MB to the members' disk raised the write p99 to 59 ms. It read at full speed as point work, and queued each file
with one sync. It now pays the budget and syncs after each MiB. On a guest with 8 cores, a backup alone took 4.4 to 4.9 s in place of 2.9 s,
of which 2 s are the wait for the cut.

The `backup` case still missed its target there, and I first suspected the many syncs. But the disk's counters showed one stall
per backup, of about 90 ms, during a discard of 372 MB: the case deletes its output, and the file system is mounted with `discard`.
Waybill cannot pace another program's `rm`. That case is unchanged, and `backup-retained` measures the backup alone.

## The checkpoint stream

A chunk of 1 MiB timed out after 2 s and was requested again behind itself, up to four times. Now a request is repeated only after
its connection has failed. The log was pinned for 0.6 s after the checkpoint existed, so pulls that fell behind restarted the copy.
The receiver now reports its staged index every second, and the source keeps its log from there, up to the size of its store.

## Deletions that fell behind

The budget replaced the deletions' own limit, on the assumption that a quarter of a compaction's charge makes them several times as
fast. That was **wrong** on a busy disk, because RocksDB syncs the file after each step of 1 MiB. With four clusters of
`benchmarks/memory.js` and a load of `benchmarks/large_data.js` on one disk, members with 1.4 GB of live table files each kept 2.4 to 2.5 GB of
`.trash` files. Nothing bounded that.

| Option | Assessment |
|---|---|
| Count the obsolete files in the backlog, so that write-backs wait for them | Not built. It would limit writes to the speed of the steps. |
| Larger steps while compactions are not paced | Not built. A paced compaction can outrun slow syncs too. |
| **Delete further files at once while more than 1 GiB waits** | Chosen. That is the inputs of two compactions, so a disk that keeps up seldom gets a large discard. |

`ObsoleteFilesDoNotQueueBehindABacklogOfDeletions` fails without the change. In three later rebuilds at 16 GB, no member had more
than 1.8 GiB of `.trash` files: the limit, and the inputs of one compaction.
