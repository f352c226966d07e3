# Old config disks were served while the shards that knew better were down

**Found by:** Reading the first fix, `old_config_disks.md` (a model).

**Symptom:** One shard was down while a collection was created on another. With only the first running, config members on old disks
found 0 of 100 documents: 1 s after its confirmation with two shards, and 10 s with three. A drop or a `removeShard` could follow.

**Cause:** A timeout ended the wait for the shards, although one shard alone may have logged a change.

**Fix:** Quorums. With three or more shards, two log a version before it has an effect on one, and a verification needs all but one.
With fewer, one logs it, and a verification needs all. A shard that has lost its data, or that `reset-shard` names, is not awaited. The
balancer waits for the verification too, because its moves would make shards refuse the current disks.

Waiting for every shard was simpler, but one shard that does not return from a power cut would then stop all listings and commands.

**Cost:** After a power cut of the config service, two missing shards, or one of two, stop listings and catalog commands until they
return or are reset. A shard's part of a catalog command needs one other running shard.

The first version also stopped all logins, as a tester of this fix (a model) found with one of two shards missing. Users are served after
the former timeouts again, and `cluster status` names the awaited shards (`missing_shard_blocks_logins.py`). Old disks could then still bring back
a dropped user while every shard that had logged the drop was down, until [every shard had to log it](../revocation.md).

**Limits:** A change that reaches no shard, such as `createUser`, is logged by the shards after its reply, within about 100 ms. The
quorums are those of the old catalog's shards, so they can miss each other if a shard was added or removed while the confirming ones
were cut off. Neither was reproduced.

**Test:** `tests/regressions/known/old_config_disks_while_shard_is_down.py`,
`ConfigRollbackScenario.ChangeHasNoEffectUntilASecondShardHasLoggedIt`.
