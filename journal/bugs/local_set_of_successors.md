# A local shard of three successors could not be reset

**Found by** a tester of operations (a model), by reading, and then reproduced on real processes.

**Symptom.** After the loss of their disks, all three members waited for "a primary that lists it as a member", and `reset-shard --directory` failed after 30 s.

**Cause.** The generated settings of a successor omitted it from `members` for good, so none of the three could campaign.

**Fix.** They omit it only until its replacement has finished.

**Test.** `tests/regressions/operations/reset_local_shard_of_successors.py`.
