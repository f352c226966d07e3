# An emptied config service accepts a new shard while all former shards are down

**Found by:** Reading the first fix, `emptied_config_accepts_shard.md` (a model). Still open.

**Symptom:** After `addShard` of an unused shard, a restarted router finds 0 of 100 documents, until a former shard starts.

**Why no fix is possible:** The nodes that can reach one another are three empty config members, an empty shard and routers without
state. Their disks, settings and messages are those of a cluster's first start, and so is the operator's `addShard`. Whatever refuses
here refuses every first start.

| Option | Why not |
|---|---|
| Wait longer for former shards | They can be down for longer |
| A command or flag that declares a new cluster | The first `addShard` is that declaration; a script that repeats the set-up would repeat the flag |
| The config service's identifier in the settings | It does not exist at the first start, and unchanged settings bring the case back |
| A record on the routers' hosts | Routers have no disk, and can start on new hosts |

Until that `addShard`, every request fails with an error that names the loss.

**Test:** `tests/regressions/known/emptied_config_with_stopped_shards.py`, which is expected to fail.
