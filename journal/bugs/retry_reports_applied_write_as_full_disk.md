# The retry of an applied write failed with code 14031

**Found by** a tester of all promises (a model).

**Symptom:** After a shard's disks were exhausted, the retry got the code that means "not applied". So did a `$merge` that had written results.

**Cause:** The shard checked its capacity before it read the retry record. The router preferred 14031 to another shard's stale routing, and counted only what this attempt had seen. `$merge` marked only internal errors as unknown.

**Fix:** Before it refuses, a shard checks its ownership, reads the records of the request's statements, and confirms that it is primary. The router passes 14031 on only if every
shard that may have a record has answered so. Otherwise it repeats a write without the shard key, and answers 262 to an unordered batch. `$merge` answers 262 once it may have changed a document.

**Cost:** On an exhausted disk, an unordered retryable batch that needs several rounds gets 262, whose message names the disk.

**Tests:** `tests/regressions/history/retry_reports_applied_write_as_full_disk.py`, `tests/regressions/leads/merge_reports_applied_writes_as_full_disk.py`.
