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
- A migration made one request for each chunk, and the budget serves requests in order of arrival. Beside an expiry scan that
  saturated the budget, the copy advanced by one chunk for each batch of the scan: in the simulator, 4 chunks a second, and it had
  not ended after 30 s. One request now covers all chunks that have arrived, and the same migration ends in 6.6 s.
- A finished rebuild kept the source's log pinned until its session expired, which the tests of falling off the log noticed.

## The checkpoint stream

A chunk of 1 MiB timed out after 2 s and was requested again behind itself, up to four times. Now a request is repeated only after
its connection has failed. The log was pinned for 0.6 s after the checkpoint existed, so pulls that fell behind restarted the copy.
The receiver now reports its staged index every second, and the source keeps its log from there, up to the size of its store.
