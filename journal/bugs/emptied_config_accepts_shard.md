# An emptied config service accepted a new shard

**Found by:** A tester of documented and suspected bugs (a model).

**Symptom:** After `addShard` of an unused shard, routers found 0 of 100 documents and accepted an existing `_id`.

**Cause:** An empty catalog cannot tell a new cluster from a lost one, and any shard counted as proof of a complete catalog.

**Fix:** Every member of a shard that owns ranges keeps a report open on each config member, and a config service refuses to serve
while it hears of another one's shard. An explicit initiation command was rejected, because it breaks every documented set-up. The
first attempt renewed reports every 2 s and let the first `addShard` wait 0.5 s. Once the simulator no longer retired unused
shards, 5 of 300 seeds with that fault emphasized accepted the shard. In the one that was traced, a power cut had closed no
connection, so no report had arrived yet. Reports now time out after 0.75 s, and the wait is 2 s, except for a new local cluster.
If no former shard can reach the config primary, it accepts the new shard, and refuses once one reports.

**Test:** `tests/regressions/known/emptied_config_accepts_fresh_shard.py`; the simulator's `emptied_set` with `add_shard`.
