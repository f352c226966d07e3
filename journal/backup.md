# A consistent cut without stopping migrations

## Problem

Shards copied at different moments lose a range that moves between them, or hold it twice.

## Options

| Option | Assessment |
|---|---|
| Scan through a router | Each document appears once, but the scan is not one moment. Not built. |
| Stop the balancer and fence all writes, then checkpoint | Stalls clients, and a dead backup process must not leave a fence behind. Not built. |
| Checkpoint each shard, then replay the logs to a common time | The restore needs every state machine and the same number of shards, and cannot extract one collection. Not built. |
| **Every member keeps a store snapshot as of one future hybrid time** | Chosen. |

Hybrid clocks travel with every message, so a migration's *prepared* entry precedes its commit in the config log, which
precedes the donor's deletion. Whichever owner the catalog names at that time has the whole range. The same argument
covers creates and drops. It does not cover re-keying, whose commit point is the shard's log, so the backup then picks
another time. The shard and config state machines needed no change: the replica takes the snapshot just before it applies
the first later entry.

The time must be in the future, because the store keeps no history. That costs a wait of two seconds. All three members
hold the same snapshot, so a failover moves the scan to another member at the same key.

The cut is causal, not real-time: two clients that share no session and no router, on shards whose clocks differ, can have
the later write included and the earlier one not. Both were then acknowledged after the backup began.

The files hold plain BSON rather than RocksDB's files. That makes a restore as slow as a bulk insert, and lets it change
the number of shards or bring back one collection.

## Evidence

`tests/operations/backup.test.js` takes a backup under eight writers, continuous moves and a killed primary, restores it
from three shards onto two, and requires a gapless prefix of each writer's sequence.

## Backups of release b21c06d

`tests/operations/backup_fixtures/format_1.tar.xz` was written by a build of that commit. Its first restore failed with code 146: b21c06d
limited a document's entries per index, and this release limits their sum. The changelog named that case, but one such document
stopped the restore before the later collections and the users, also from a new backup of an upgraded cluster.

| Option | Assessment |
|---|---|
| Skip the index and print a notice | The restore would not be whole |
| Exempt every index build | A client could make new documents of that kind |
| **Exempt a restore's inserts and builds** | Chosen. Moves already skip the limit. The flag is in the index's definition, so a resumed build keeps it. |
