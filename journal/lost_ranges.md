# Lost ranges refuse requests

## Problem

After `reset-shard`, or a repair that gave a shard a range without its documents, the range served as if it were empty. `restore --shard`
then merged a backup with the clients' writes. An absent document could mean "not loaded yet" or "loaded and deleted since", so the load
needed checkpoints in the catalog, retry records that did not expire, lists of refused documents, and rules for two backups and for two
losses of the same keys. Nine bug reports each added one rule, and three ways to bring back deleted documents remained. A collection
that the command skipped stayed empty, with exit status 0.

## Decision

A lost range refuses every request until one log entry makes it served. No client writes before that entry and no load runs after it, so a
load needs no memory: it clears its keys and starts again. The price is that a collection's lost ranges are unavailable during its load, and
that an interrupted load repeats its collection.

| Question | Options | Choice |
|---|---|---|
| Who records the loss? | The catalog, as before, copied to every shard for `recover-config`. Or the shard's log. | The shard's log. The entry that gives the keys also marks them, so there is no moment between the two, and the config service can be lost at any time. |
| Is a lost key owned? | Outside the owned set, like a migration's copy, it would cost the point path nothing. But index builds, unique checks and every report would need the union. | Owned, with a second set. The check adds one test for an empty set. |
| How is a former load cleared? | A range tombstone after removing the index entries, as for orphans. Or one document at a time. | One at a time, because an index build may add entries between the two steps of the first. |
| What fences an earlier command? | A random identifier alone lets a delayed first request clear a later load. | A number that must be the listed one plus one, and a nonce. |
| What if the shard loses entries during a load? | The load's record can survive while its batches do not. | Each request carries the term of its listing, and is refused after a recovery. |
| A backup while a range is lost? | Record the gap in the manifest, or refuse. | Refuse. No backup can then lack a range, so the restore compares no times. |
| Before `finalize-upgrade`? | Keep the old load for that period, or refuse. | Refuse. `finalize-upgrade --lost-shard` works without the shard. |
| What gives up a lost range? | `accept-loss` alone, at first. A tester (a model) repeated the command that had accepted lost entries, and so gave up ranges that a backup held. | `accept-loss --ranges`. |
| Which cluster took the backup? | Common replica sets and plausible incarnations, as before. | The config service's identifier, present or former. A backup without one needs `--assume-same-cluster`. |

## A range that moved away and back

The shard's intervals equal the catalog's, so the comparison needs the moves.

- **Mark every range whose version exceeds the shard's.** Splits and merges raise range versions but not shard versions, and a rename raises all. A lost
  rename would make a whole collection unavailable. Not built.
- **Two numbers per shard: the last departure, and the last one before an arrival.** Built first. Its unit test marked the wrong range too: the split
  that precedes a move gives both halves a version above the shard's.
- **An arrival version in each range.** Exact, but it changes the stored map, the routing table's memory and every split.
- **The last four departures per shard, with their bounds.** Chosen. Older ones merge into the first, which can only add keys. It is exact for a
  shard that lacks up to three departures. By calculation, it adds at most 20 KB to the record of a collection on 60 shards.

The departures were first stored by shard identifier. A tester (a model) removed a shard and added it again, which changes the identifier, and its old
disk served a deleted document. They are now stored by name. Moves that release 0.2.0 or a lost config service committed are bounded only by the shard's
version, which a shard that was removed then no longer has. So a move to a shard that owns no range also records that version: whatever the shard owned before it
has departed, whoever committed those moves. It is a number of its own, because a departure of all keys would widen every later one that merges into it.
`recover-config` had also assumed that a collection on one shard has never moved, although the other shard may have been removed.

The former copy may be newer than the backup, and the report may be a false one. So a load deletes it only with `--replace-outdated`.

## Checks

One simulator seed in twenty loses ranges in one of three ways, and then runs two competing, interrupted restores beside moves, writes and
the usual faults. The first 1,000 such seeds passed. Of 60 seeds, 36 caught a lost range that is served, 16 an unnoticed returned range, and 8 a load that
continues after a rollback.

A load of 50,000 documents of 2 KB with one index, on four cores of a busy host and tmpfs, took 1.08, 1.07 and 1.13 s. Release 0.2.0 took 1.93, 1.39 and
1.32 s in the runs between them.
