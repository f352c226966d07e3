# reset-shard did not find a shard that had just been added

**Found by:** A developer (a model), when `reset_shard_precedes_member_start.py` failed once on a loaded machine.

**Symptom:** The command failed with "the cluster has no replica set or member 'shard0'". The other commands that name a set share the lookup.

**Cause:** The list of shards comes from any config member, and a follower may not have applied the registration.

**Fix:** Before it reports an unknown name, the lookup asks the config primary, for at most 1.5 s.

**Test:** Only that script, which rarely has a lagging follower. With a restarted follower whose peers were paused for the command's first 1.2 s, the
error appeared in one of two runs before the fix, and in neither of two after it. That set-up depends on timing, so it is not in the suite.
