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
| Files cut at range bounds | Not built: 50,000 ranges would need as many files in each level. |
