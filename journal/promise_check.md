# An independent check of the promises

## Problem

The simulator and its checkers were written together with the protocol, so they can share its blind spots, and they never
run RocksDB, epoll, TLS or a real driver. The check in `tests/promises` was written from the promises and the manual alone.

## Options

| Option | Result |
|---|---|
| Pairwise rules over the order of events in each list | Rejected on paper: deletes, drops and unknown outcomes each need special cases, and a missed case is a silent gap |
| Search all orders per key, with the observed lists as the only possible states | Chosen. 153,154 operations are checked in 12 s on a 2-core machine. Follower reads fit the same search, with an earlier start and a predecessor in their session. |
| Let the driver retry | Rejected: the history would lack the attempts, so "refused" could not be told from "unknown" |
| Unconditional deletes | Rejected: one delete with an unknown outcome could explain any later lost document. Deletes name the documents that they may remove. |

## What the runs found

| Commit | Faults on separate machines | Operations | Violations |
|---|---|---|---|
| Before 933929f | Power loss, wiped and old disks, partitions, slow disks, one at a time | 164,430 | 0 |
| 933929f | The same, overlapping, and clock jumps | 153,154 | 0 |
| 9fd1203 | Corrupt and full disks, power loss, partitions, clock jumps, 18 backups | 244,639 | 0 |
| 676c23e | All of these, one at a time | 437,236 | 0 |
| a3bb016 | Power loss, wiped and old disks, partitions, slow disks, one member per machine | 734,656 | 0 |
| 8e213e7 | The same with three members per machine, stalled shards and long index builds | 654,080 | 0 |
| 728e514 | The same schedule, with 2,042 moves that shards admit from their append (`docs/promise_check.md`) | 693,595 | 0 |

No history held a wrong answer. Two things contradicted the manual:

- A member that met a corrupt block while it applied a log entry exited, but did not set the data aside at its next
  start, and exited again. Only the logs of the third run showed it; clients were served by the other two members.
  Fixed in a0b0bbb.
- A scan whose index is dropped gets code 175, as in MongoDB. The manual gave that code only for dropped collections. The
  checker now accepts it when a `dropIndexes` of that collection overlaps the scan.

## Resumed index builds and stalled shards

A build logs its position after 131,072 documents and the largest collection had 16,384, so no build had ever resumed under the
check. The collection `indexed` closes that gap. Each extension was then run against a server with a deliberate bug:

| Bug in a copy of the sources | Report |
|---|---|
| A new primary marks a resumed build as complete | An index counts 252,258 of 320,000 documents; a look-up misses a document |
| A sorted run keeps the entries of documents that changed after they were read | An index counts 18 replaced values |
| Code 462 for a write that may have been applied | An event that was reported as not applied is read |

The index test also found a crash in the unchanged code. A primary that was paused during a build fell off the log and
rebuilt. When it installed the checkpoint, the old engine's thread was still deleting table files, so the removal of that
directory failed and the member exited. No client got a wrong answer. With the fix, 3f56aa9, 150 kills and pauses during
builds caused more than 100 rebuilds and no exit.

## The review from 4a9c4da to 728e514

A reading of every commit found two defects that neither this check nor the simulator had reported:

| Defect | Evidence | Fix |
|---|---|---|
| A projection after `$sort` or `$group` charged all documents to one work limit | A valid aggregation over 160,000 documents of 42 fields failed with code 96. The checks' collections are too small for that. | 80688fc |
| Ending a donation waited on the event loop for its read-ahead job | From the code; not reproduced | 95dadac |

The machines use TLS, which copies large messages, so they do not run the `sendmsg` path. The local fault tests do. They passed on
the `asan` build of 5cb3814 without a sanitizer report, with leak detection off.

## Wrong guesses

- **Sessions that pick routers at random are enough.** Once one router or shard is cut off, every session soon waits for
  it, so little traffic reaches the old primary or a stale follower. Sessions with a fixed router and a 100 ms timeout
  were added. Checking the second run against a lag bound of 1,000 ms in place of the cluster's 2,000 ms reports one
  violation, so the history does reach stale followers, but rarely.
- **An index look-up returns keys of one group only.** A whole-collection `updateMany` puts one event into every
  document, and the recorder's first version reported that as a violation. A look-up now lists the keys of the write.
- **A backup fails promptly when a whole set restarts.** One local run took about a minute longer for such a backup. The
  recorder ends a backup after 15 s.
- **The driver's timeouts end every command.** After a power loss of the routers, two writing sessions never returned. The
  Node driver 7.10.1 waits for a socket's `drain` event after a large request, and a close does not end that wait. The
  recorder now gives up on a write after 15 s and records an unknown outcome.
- **Any count in the index shows a missing entry.** The first version of the test missed the first deliberate bug. Its counts in
  a multikey index read every document and timed out. The test now counts a sixteenth of that index, and builds two indexes at
  once so that a position is logged earlier.
- **728e514 recovers more slowly from a power loss of all servers.** The generator's longest request there rose from 6.8 s in the
  previous run to 9.1 s. That compared different machines. On one set of machines, without the recorder and alternating the servers'
  binary at each restart, 8e213e7 took 7.6, 7.5 and 7.6 s, and 728e514 took 6.8, 7.4 and 6.3 s.
