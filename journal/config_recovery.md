# Rebuilding a lost config service

## Problem

With the three config disks gone, every document still existed, but the only repair was to empty the shards and restore a
backup, losing all later writes.

## Options

| Option | Assessment |
|---|---|
| Restore the catalog from a backup | Wrong after any later move, creation or drop. Not built. |
| Roll it forward from the archive | Still up to 10 s behind, and needs an archive. Not built. |
| **Read it from the shards** | Chosen. Ownership, metadata and tombstones are already in their logs. |

A move that the lost catalog committed but no shard logged has accepted no write, so aborting it is safe. If one shard logged
the commit, ownership shows it: a fenced donor commits if another shard owns the keys, and a prepared recipient if none does.
One recipient can still be prepared for an aborted move of the same keys, so of two the later migration wins.

Shards do not know routing versions that only a split raised, nor their own numbers in the catalog. Instead of reconstructing
them, every collection gets a new `key_version` far above the old ones, by the request that a rename uses. No old map can then
be served or extended by a carried delta. The price is a restart of the routers.

That version is committed before any shard changes. With one version per attempt, an attempt of a deposed config primary could
have raised a shard above the catalog that its successor committed.

A re-keying commits in the shard's own log, and would go on after the loss. So passing a shard to the new config service also
stops its running schema changes, and the catalogs are read again afterwards.

## Evidence

`ConfigRecoveryScenario` loses the config service at each point of a move, `recovery_plan_test.cc` covers drops, renames and
indexes, and `tests/faults/emptied_set.test.js` runs the command, and then the former disks, on real processes.
