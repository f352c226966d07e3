# Freeing removed ranges, and files cut at range bounds

## Problem

A move or a drop writes one range tombstone, and RocksDB compacts by the size of new files, so nothing frees the data under it. On
b21c06d a counter in memory started a full compaction once half of the shard had left, and a restart lost the count.

## Design

Each table file lists its range tombstones in its properties, so nothing is lost in a restart or a rebuild. Once a second,
`SpaceReclaimer` adds up the bytes under the tombstones that no snapshot precedes. It then deletes the last level's files that
one tombstone covers, and compacts the rest of the ranges.

| Option | Verdict |
|---|---|
| Compact at 5% of the store | A smaller remainder was never freed, and one range of a large shard is about 0.1%. That share now suffices once in two minutes. |
| `DeleteFilesInRange` when the range is removed | It ignores snapshots, which backups and cursors read. Not built. |
| `DeleteFile` of covered files, once no snapshot precedes the tombstone | Built. It needs no free space, so it works on a full disk. |
| Files cut at range bounds | Measured below, and not adopted |

## Files cut at range bounds

```sh
RANGES=25 REMOVED_RANGES=3 ROCKSDB_OPTIONS='sst_partitioner_factory={id=SstPartitionerFixedPrefixFactory;length=6}' \
  build/release/reclamation_benchmark
```

This frees 250 MiB of a store of 2 GiB. Three alternating runs on a busy 8-core guest:

| Files | Count | MiB written to free the ranges | Seconds | MiB written by the load |
|---|---|---|---|---|
| **Cut by size** | 31, 31, 32 | 1,902, 2,094, 1,569 | 8.4, 17.1, 7.0 | 5,903, 5,767, 5,326 |
| Cut at range bounds | 69, 68, 68 | 1,357, 670, 1,253 | 9.9, 3.7, 7.4 | 5,306, 6,303, 5,333 |

Cutting saves a third of the bytes in the median, and no clear time. The rest is probably the compaction of level 0, whose files span
all ranges. Either way it takes seconds, after a wait of 60 s for the write-back. Cutting would make the storage engine depend on the
routing table, and need a file for each range in each level. A move that ships files was not built.

## Schema changes on a full disk

Seed 32155739 never recovered: an index removal found no disk space, the primary kept that failure as the operation's outcome, and the
config service, which cannot abandon a removal, got it again at every poll. A re-keying could likewise report a failure that it had not
logged. The steps that record an operation's start or outcome now end with an internal code, so the next poll repeats them. Treating every
such failure that way was not tried, because an index build must fail on a full disk instead of waiting. The seed passes, and
`IndexRemovalSucceedsOnceAFullDiskHasSpace` fails without the change.
