# Backups of terabytes

## Problem

At 2 GB on two shards, a backup copied 75 MiB/s per shard without compression, a restore loaded 23 MiB/s per shard, and a roll-forward used one core. Each started
from the beginning after an interruption. At 4 TB, each takes hours, so an interruption is likely.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Concurrency within a shard | Up to four files per shard, each of a run of ranges. A restore and a verification then have four streams per shard with no code of their own. A collection of one range still has one. | A pipeline of scan, compression and sync in one file, which would have helped only the backup |
| Compression | Zstandard level 1 in frames of whole documents, which `zstd -d` reads. The benchmark's shipments shrink to a quarter. | An option: the fault tests would then cover only one of two formats. Before `finalize-upgrade` the files stay plain, for a rollback. |
| Continuing a backup | The manifest so far is saved every 2 s, and the members keep the cut for 10 minutes. | A new cut for the remaining files, which is not one moment. Holding every cut for 10 minutes: a member holds only four. |
| One writer per directory | A locked file | The former claim file, which cannot tell a killed writer from a running one |
| Continuing a restore | A local file with the number of loaded batches of each file. Later batches ignore duplicate keys. | Retry records with fixed session names, which expire after 30 minutes |
| Roll-forward | Threads read shards and files, and replay partitions by the hash of `_id`. | Partitions by key range, which would not need to rewrite the backup's documents, but which re-keying and increasing keys unbalance |
| The time of the last backup | A gauge in the config members' memory; the alert reads its earlier samples. | A new kind of config log entry |

## What failed

- With 128 MiB per thread, a roll-forward of 7 million small documents took 1,848 MiB. The threads now share one budget. Above about 70 GB the partitions'
  write buffers would exceed it, so their number then grows with the square root of the size.
- A resumed restore first skipped every finished collection. After the operator had dropped the database, it would have exited with 0 and without them.
- The progress file first named its backup by time alone. Two roll-forwards to one time can divide their documents differently, so it now holds a checksum of the files.

## Result

[The manual](../docs/performance.md#backup-and-restore) has the figures. The earlier ones above are of another host and method, and the gain of each change alone was not measured.
All three goals are missed. A restore now logs [compressed runs](fast_moves.md#restores).

## Continuing a roll-forward

With `--resume`, a record lists the finished sources, the durable size of each temporary partition and the replayed partitions. An unfinished source is read again from its start, which is harmless
because the replay ignores a repeated change. Each block of a partition now carries its own size and checksum; a list of them in the record would have had 64 million elements at 4 TB. The syncs are the price, so
they happen only with that option, every 30 s. `RollForwardTest` cuts the power at each call. It passed while the command could not resume at all, because the command's lock refused the directory first; only a process test showed that.

A profile of a roll-forward has a quarter of its time in decompression. A shard's archive is read three times, each on one thread: for its end, for its size, and for its changes. Estimating the size from the frames' headers
would save one pass, and was not built.

## Object storage

Not built. Debian 12 has no maintained C or C++ client for S3, and the binary links everything but libc statically.

## One pass over the archive

On a quiet guest, commit dcf7ef1b restored one shard at 205 MiB/s (191-211) and rolled it forward at 66,900 changes/s (61,800-71,500), with 500,000 shipments. That rate depends on the ratio of changes to documents.

| Change | Why |
|---|---|
| The search for an archive's end decodes only a file's first and last frames | A file's times increase. It still verifies every checksum. |
| The size for the number of partitions comes from a sample: the first 4 MiB, and then a sixteenth | The frames' headers, my earlier idea, give neither the number of changes nor their times. A gap is now found while the partitions fill, not before. |
| Every thread of a roll-forward keeps its allocator cache | Only two did, so the others took the one arena's locks for each allocation. |
| A restore inserts up to four batches of a file at once, each in its own session | A shard had only 4 MiB in flight. The record still counts only the leading batches, and a resumed restore ignores the later ones' duplicates. |

They were measured only together, in two alternating runs with 200,000 shipments on 4 CPUs of a busy guest. Restores reached 119 and 125 MiB/s against 65 and 82, and roll-forwards 57,000 and 63,500 changes/s against 39,100 and 37,500.
With 16 threads on those CPUs, 7 million small documents took 5.8 s and 571 MiB, against 13.9 s and 557 MiB.

On another quiet guest, two runs of commit 2c98954 restored at 207 and 229 MiB/s, and rolled forward at 113,000 and 145,000 changes/s. So the restore's gain is small where CPUs are idle. Backups reached 150 and 174 MiB/s, which
**misses** 200; two of their six seconds are the wait for the cut.

## A backup during a drop

A backup omits a collection whose drop has begun, but the drop's event has the time of its end. A roll-forward to just before that event succeeded without the collection.

| Option | Assessment |
|---|---|
| Choose another cut while a collection is being dropped | Steady drops would starve backups, and the user gains nothing: that backup is later than the requested time. |
| Keep the collection in the backup | Some shards may have deleted their part. |
| **The manifest lists those drops and renames, and `--before` refuses a time before their end** | Chosen. Without `--before` it does not refuse, because a drop cannot be undone, and the archive may end there. |
