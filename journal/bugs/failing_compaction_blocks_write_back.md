# A failing compaction blocked all writes

**Found by** a tester of the documented issues (a model). With one inverted byte in a block that only a compaction read, every `insertMany`
failed with 262 and no damage was reported.

**Cause.** A write-back waits while the backlog is high and a compaction runs. RocksDB repeats a failed compaction without end, so both stayed
true. The damage is collected after a job that queues behind that write-back, and a repair's install waits for it too.

**Fix.** A write-back does not wait while the last compaction has failed, for whatever reason, a full disk included.

**Cost.** Level 0 grows without a limit until the repair, which slows reads.

**Test.** `tests/regressions/known/compaction_damage_deadlocks_write_back.py`.
