# An emptied config service accepted a new shard while all former shards were down

**Found by:** Reading the first fix, `emptied_config_accepts_shard.md` (a model).

**Symptom:** After `addShard` of an unused shard, a restarted router found 0 of 100 documents and acknowledged inserts. Once the former
shard ran again, `recover-config` failed with either set of shards.

**Cause:** Three empty config members, an empty shard and routers without state had the disks, settings and messages of a cluster's first start.

**Wrong guess:** We called this unfixable, because whatever refuses here would refuse every first start. That holds only while the two
situations look alike. A value that the first start puts into the settings makes them differ.

**Fix:** See [cluster_identity.md](../cluster_identity.md).

**Tests:** `tests/regressions/known/emptied_config_with_stopped_shards.py` and `tests/regressions/identity/emptied_config_forms_no_cluster.py`.
