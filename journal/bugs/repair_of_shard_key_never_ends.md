# The repair of a lost shardCollection never ended

**Found by** CI, as a timeout of `backup_during_shard_repair.py`, and by a fixer (a model) who read the code around it.

**Symptom:** A shard had lost its majority, and with it a `shardCollection`. It then failed every request with code 262, and logged
`operation 2 is not running on this member`.

**Causes:**

1. The repair's re-keying [omits indexes](repair_removes_index_for_moved_range.md), and so has `index_version` 0. The shard refused
   that as outdated if the collection had ever had an index, with an internal code that the config service never sees.
2. A re-keying that found the disk below its reserve logged a final failure, and no later operation gave the repair another
   identifier. An index build kept that failure until the primary changed (by reading).

**Wrong guess:** The timeout was taken for a slow index build, so the re-keying omitted only unique indexes. The script then passed, and
a collection with a unique index still hung. With the earlier binary the script failed in 4 of 4 runs.

**Fix:** A repair's re-keying is exempt from both checks and builds no secondary index. A repair that lacks disk space starts again at the
next poll.

**Cost:** From the re-keying to the start of the index build, the shard lists no secondary index. A `recover-config` in that interval
would omit them (by reading).

With eight runs of `backup_during_shard_repair.py` at once and a load average of 80 on 32 cores, the repair took 20 to 27 s of the 90 s that
the script allows. Its re-keying is now too short for a backup to meet it reliably, so `full-disk` takes a backup before the re-keying.

**Tests:** `tests/regressions/operations/repair_repeats_sharding_with_indexes.py`, also with `full-disk`.
