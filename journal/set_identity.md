# Telling an emptied replica set from the original

## Problem

Three members that all start empty are indistinguishable from a first start, so they elect a primary at index 0. With
one of two shards emptied, `waybill backup` exited 0 with half of the documents. With the config members emptied, counts
were 0, and the new catalog allocated incarnation 1 again, under which the shards still held another collection.

## Options

| Option | Assessment |
|---|---|
| An explicit `initiate` command, so that empty members never form a set | Adds a step to every deployment, and an operator who runs it again has the same problem. Not built. |
| Markers refuse a unanimous election | Covers a process restart only; markers do not survive a reboot. Complements the identifier. |
| The identifier in every request message | Every present and future handler must remember to check it. Not built. |
| **A random identifier in the membership entry, checked by the RPC server** | Chosen. One check covers routers, migrations, backups and the members themselves. |

The check runs before the handler and again before the reply, because a member with an empty disk has no identifier when
the connection opens. Such a member accepts any caller; it is recovering and serves nothing.

The first version took a member's identifier from its store alone. A member that was killed before its first write-back
had none there, joined the successor set, matched its old log by index and term, and served the lost set's documents. The
identifier is now also taken from the log, once a command follows it. The test failed 11 of 30 runs before, and 0 of 50 after.

A fresh router has no state, so it cannot know which config service to expect. Two rules replace that knowledge: a catalog
without shards refuses to say that a collection does not exist, and a shard that one config service has claimed refuses
every other. An emptied config service therefore stays without shards.

Format 1 records have no identifier. The config primary claims each such shard, and requires that it knows the collections
of which it owns ranges; that is the only evidence that it was not emptied during the upgrade.

## What the identifier does not catch

Three config disks restored from old copies keep their identifier, and the first design let that catalog reuse an
incarnation. A shard could refuse the repeated number, but the creation would then never finish. Incarnations now start at
the hybrid time's seconds × 2^20 instead, which needs no message and stays below 2^53.

## Getting out

A lost shard cannot be drained, so `removeShard` alone never ends. `cluster reset-shard` gives the new set the old ranges,
empty, by the same request that creates a collection; only then does the catalog name the new identifier. After that the
ordinary operations apply: `restore --shard`, `removeShard`, `drop`.

## Evidence

`tests/faults/emptied_set.test.js` covers each path. On b21c06d the emptied shard, the emptied config service and the
rolled-back one give wrong answers without an error.
