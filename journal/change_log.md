# The record of changes

## Problem

Change streams and point-in-time restore both need each client write as a logical change, without the copies and deletes of
migrations, in an order that holds across shards. The main job may pay at most 3% for it.

## Where the records live

| Option | Assessment |
|---|---|
| A key per change in the store, like MongoDB's oplog | Not built. It doubles the keys that RocksDB writes and compacts, and needs its own trimming. |
| Derive changes from the existing mutations | Not enough. A put does not say whether it inserts, updates or copies, and a patch cannot be read without its predecessor. |
| Record only while somebody listens | Not built. `startAtOperationTime` and a resume after an outage need the past, and every shard would have to agree on when recording began. |
| A record of about 100 bytes after the document's mutation, in the same log entry | Chosen. It holds offsets into the logged document or patch instead of the changed values. History is the log window. |

With the main job's `$push` and `$slice`, every element of the array shifts, so a description with its own values would repeat
about half of each document in the log. Offsets avoid that.

## How a router merges

| Option | Assessment |
|---|---|
| Shards push to registered streams | Not built. It needs state and flow control for each stream on each primary, and moves them at a failover. |
| A long poll for each shard | Not built. A change on one shard needs a newer complete time from all others, so their polls would be cancelled each time. |
| Rounds of short polls, which also ask idle logs to commit an empty entry | Chosen; see [the cost](change_stream_cost.md) for how the entries were removed. A change takes two rounds. An idle stream costs each shard 20 calls a second. |

The config service is one more source. It supplies drops, which are later than every tombstone, and announces a new shard before
that shard can have a change.

## Wrong first attempts

- Each call had the router's attempt timeout. With a slow disk, the binary search for the resume position never fitted in it, and
  every retry started over: three of the first 100 seeds never caught up. A call now lasts until the command's deadline.
- The checker matched writes to changes by their event alone. A write without a key is recorded once for each document that it may
  match, so it reported refused writes that were not.

## Point-in-time restore

The archiver is one more reader of the same records, with one file sequence for each replica set, so it needs no merge. It asks for
whole documents or exact patches in place of update descriptions, which do not determine the bytes of a document.

| Option | Assessment |
|---|---|
| Restore the backup, then replay the changes as writes | Not built. The replay must be ordered across shards, a patch needs a read first, and unique indexes and re-keyings must be replayed at their times. |
| Merge the backup and the changes offline, into a new backup | Chosen. `--collection`, `--as`, `--shard` and the verification then work unchanged. |

The merge hashes documents and changes by `_id` into partitions on disk. Within one, the latest whole document wins in any order, so
a hot document costs the memory of one version and the patches since then. Only those are sorted.

The first archiver gave up on a removed shard after one failed call, and a restarted one never looked for such shards. The black-box
check found archives that ended at a removal without an alert. It now retries for good, and reads the removals from its own files.
