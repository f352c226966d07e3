# Staying on RocksDB 7.8.3

## Problem

Three bugs that later releases fix are in reach: RocksDB's pull requests 11782, 12257 and 13155. Two were avoided only because the
store happened to hold a snapshot during each ingestion.

## Options

| Option | Assessment |
|---|---|
| Debian 12's packages | Only 7.8.3 |
| conda-forge's 11.8.1 | It depends on conda's libstdc++ 14 and compression libraries, and `make build` would need micromamba. Not installed or linked. |
| **Stay, make each avoidance explicit, and test it** | Chosen |

| Bug | Avoidance | Test, which failed when the avoidance was removed |
|---|---|---|
| 11782: a scan drops a read error under a range tombstone, and the rest of the file | Block cache misses without an insertion are counted | `AScanReportsACorruptBlockThatATombstoneOfItsFileCovers`: 1,000 of 2,000 keys and no error |
| 12257: an ingested file gets an old sequence number | The engine takes its own snapshot, and asserts that each file gets a new sequence number | `AnEngineWithoutSnapshotsKeepsTheNewestValues`: the assertion fails |
| 13155: a compaction drops the keys with sequence number 0 while a snapshot has that number | The same snapshot makes the first file's number 1. A compaction zeroes a number only when no older snapshot exists. | `ACompactionUnderTheFirstSnapshotKeepsTheFirstBatch`: without the snapshot and the assertion, the first key is lost |

12257 gives a file an old sequence number under universal compaction, which is no longer used. So its test covers the avoidance, and does not reproduce the bug.

`FailedReadsOfScansAndCompactionsHideNoKey` fails one in 60 reads of all threads, over several levels with range tombstones. With 40 seeds, no scan or
compaction lost a key. 11782's change to compactions is in an iterator that 7.8.3 does not have.

## What failed

The earlier test for 11782 passed without the avoidance, at least under leveled compaction. The error is dropped only when the
tombstone and the keys that it covers are in one file, which takes a compaction while a snapshot holds those keys.
