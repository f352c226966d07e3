# reset-shard failed just after its members were started

**Found by:** A model that repeated the tests of `restore --shard` on a busy host.

**Symptom:** A script started three empty members and ran the command, which failed with "cannot reach a member". Many tests have these two steps.

**Cause:** The config service tries each address once, and no process listened yet.

**Fix:** The command repeats its request for 10 s. With wrong addresses, it now takes that long to fail.

**Test:** `tests/regressions/operations/reset_shard_precedes_member_start.py`.
