# Moves that compress each document once

## Problem

A terabyte took 12 hours to drain at the default of 24 MiB/s, and the target is 200 MiB/s beside the main job. Moves had not been measured since documents went to value files.
`benchmarks/transfer.js` moves cold ranges one way, rebuilds a follower, and drains a shard. A profile of its unthrottled move, on 4 CPUs of a busy guest, showed:

| Share of all nodes' CPU time | Where |
|---|---|
| 44% | LZ4 in the write-backs of the recipient's three members: 10 µs per document and member, on the one thread that also writes the clients' changes back |
| 25% | All state loops together |

Each member also wrote a document twice: 2,048 bytes to its log, and about 850 to a value file.

## Options

| Option | Compressions of a document | Disk bytes per member | Assessment |
|---|---|---|---|
| Larger batches through the log | 3 | 2,900 | Not built. It leaves the largest cost. |
| One LZ4 block per log entry | 4 | 1,750 | Not built. Each member would decompress the block, and compress each document again. |
| Files beside the log | 1 | 850 | Not built. It needs a second replication protocol, and rules for a member that lacks a file, for replay and for ingestion. An [earlier prototype](migration.md#ingesting-sst-files) with table files was slower than the log. |
| **Runs of documents that are compressed as in a value file** | 1 | 1,800 | Chosen. It saves the same CPU time as files do, and replication, replay, repair and the simulator see only one more kind of mutation. |

The byte counts are calculated from the sizes in [value_files.md](value_files.md#compression).

The recipient's primary compresses each document on a background thread, with a dictionary, and computes its index entries there. A log entry holds the dictionary and about 270
documents as one sorted run. Members keep the run in their memtables as it is, decompress a document only if it is read, and copy the blocks to a value file with that dictionary.
Batches are compressed and committed side by side, because the copy's keys are distinct. The first change waits until all of them are applied; the mutation `changes_overtake_loads`
omits that wait, and fails 5 of 40 seeds.

- **The recipient compresses, not the donor.** That costs network bytes, but the donor's protocol is unchanged, `restore --shard` shares the code, and a shard needs one dictionary per collection instead of one per donor.
- **Each entry repeats the dictionary,** which is an eighth of its bytes. A replay then needs no earlier entry.
- **Small documents stay plain** in a run, because they go to table files. Documents of 64 KiB or more, and those with unique keys to check, take the ordinary path.
- A run that overlaps a range which was removed in the same memtable is inserted document by document. So a range that returns within a minute moves at the earlier cost.

Migrations, re-keying, `restore --shard` and the removal of orphans now stage their items with one loop, `WriteBatch::run_slices`. Their reads stay separate, because each needs other
guarantees: a migration reads any later state, a re-keying fixed snapshots, and an index build a watched range.

## Rebuilds

A rebuild copied all files and then read them again to verify them, and both passes paid the I/O budget. Each file is now verified as soon as it is complete. The verification
trails the paced copy, so it needs no budget of its own.

## Restores

A restore spent 41% of the members' CPU time in the same write-back compression. Its documents are clients' inserts, though: the archive must hold them, and a client may write the same keys.

| Option | Assessment |
|---|---|
| Mark the new collection's ranges as lost, and load them as `restore --shard` does | Not built. Backups refuse a shard with lost ranges, so restoring one collection would stop them. The archive would not see the documents. |
| Pack the ordinary write path's inserts into runs | Not built. A step ends after a quantum, at about 20 documents, and each entry would repeat the dictionary. |
| **A request that logs a run with one change record per document, and skips whatever is not a plain insert** | Chosen. The command sends the skipped documents as ordinary writes, so it needs no rules of its own for fences, locks, duplicates or indexes. |

The primary also stages each document by itself, without logging it. So pending writes, snapshots, a migration's changes and the counts see ordinary inserts, while every store gets only the run.
The request has no retry records. After a failure, the command writes that batch with duplicates ignored, as a resumed restore does.

A roll-forward divides its documents by hash, so the runs of its files overlap. Beyond 16 overlapping runs, a memtable inserts the documents one by one, and they are compressed again.

## Results

CPU time is from one profile each, on 4 CPUs of a busy guest.

| | Before | With compressed runs |
|---|---|---|
| A move of 768 MiB: all nodes, ms per MiB | 36 | 20 |
| A restore of 586 MiB: the three members, ms per MiB | 31 | 16 |

On an idle guest, beside 25,000 operations/s, the first unthrottled move with runs reached only **50 MiB/s**, at a write p99 of 15.8 ms. I had expected the CPU time to be the limit. That rate is close to what the
I/O budget's minimum allows. The budget halves while log syncs take twice their baseline, and a sync that carries a run of 256 KiB does so by itself. This cause is inferred, because the run did not record the budget; the
benchmark now does. A migration may now add 2 ms to the mean, and each run is released at once instead of waiting for the clients' batch. **Neither change has been timed on an idle guest, so the target of 200 MiB/s is not shown,
and the default limit stays at 24 MiB/s.** The fence's protocol is unchanged, and its length was not measured again.

With both changes, single runs of 1 to 1.5 GiB on a busy 32-core guest gave:

| Load average | Case | MiB/s | Budget, MiB/s | Read / write p99, ms |
|---|---|---|---|---|
| About 70 | Beside the main job, whose p99 alone was 12.4 / 17.2 | 46 | 170 | 21.8 / 33.8 |
| About 70 | No main job | 40 | 116 | |
| About 60 | Beside it, with `election_timeout_ms=1600`, so that no commit counts as late | 52 | 121 | 18.2 / 32.8 |
| About 40 | Beside it, from files in the order of their load | 118 | 214 | 4.5 / 22.5 |
| About 40 | The return, from files in key order | 147 | 208 | 7.9 / 42.0 |

So the budget no longer holds a move at its minimum, and something else limits it on a busy host, even without clients. The donor's reads are the next suspect: one thread reads 1 MiB at a time, with no
second read in flight. The last row also suggests that the write p99 exceeds its target before 200 MiB/s while six members share one disk.

In the same run, a rebuild reached 398 MiB/s of documents, or 189 MiB/s of files, at a write p99 of 11.9 ms. The earlier code was not timed there, so the gain of the overlapped verification is not known.

## The default limit

Commit dcf7ef1b on a quiet guest, whose hypervisor withheld 0.75 CPUs, with 1 GiB beside the main job. Cells are MiB/s, and the read and write p99 in ms, of one run each.

| Limit | Move | Return | Drain |
|---|---|---|---|
| 96 MiB/s | 83; 77 / 99 | 92; 11.5 / 25.1 | 45; 32 / 43 |
| 256 MiB/s | 115; 8.7 / 34.8 | 109; 9.0 / 29.4 | 63; 14 / 29.7 |

The I/O budget stayed above 190 MiB/s, so it was not the limit, and it does not keep the write p99 within 25 ms. A drain of so small a shard moves 64 MiB per round of the balancer, against 1 GiB at size.

The donor now reads its next mebibyte while it sends the last, and charges its reads to its own I/O budget. Before, only the limit protected a donor's slow disk. The default became 64 MiB/s.

Commit 2c98954 then had these figures on another guest, with 768 MiB. The gain of the second read alone is not known.

| Limit | Move | Return |
|---|---|---|
| 40 MiB/s | 39; 4.8 / 10.1 | 39; 5.0 / 12.9 |
| **64 MiB/s** | 62; 4.9 / 10.5 | 62; 5.4 / 13.7 |
| None | 151; 5.3 / 14.7 | 138; 6.1 / 26.1 |

The goal of 200 MiB/s is **missed**. A default of about 96 MiB/s may hold the latency targets too, but was not run on this commit, and the first table is at their edge.
