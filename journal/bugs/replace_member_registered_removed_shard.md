# replace-member registered a removed shard again

**Found by** a tester of the operator's tools (a model), on real processes.

**Symptom.** `removeShard` completed while a successor was copying. The replacement then registered the shard again, the balancer
moved ranges to it, and the operator deleted its data as the manual allows.

**Cause.** The command ended with a full `addShard`, to tell the config service the new members.

**Fix.** It sends that request only for a shard that is listed, with the listed identifier as `min_shard_id`. The config service
refuses it if the shard has been removed since.

**Test.** `tests/regressions/operations/replace_member_readds_removed_shard.py`.
