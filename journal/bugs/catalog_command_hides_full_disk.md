# Catalog commands reported a full disk as a timeout

**Found by** a tester of the core (a model).

**Symptom:** `moveRange`, `createIndexes` and `shardCollection` failed at once with code 262 on a full disk, where
commit 69cc460 gave 14031.

**Cause:** Two fixes met. One marked every error of a catalog command as an unknown outcome, to prevent code 462. The
other turns 14031 with an unknown outcome into 262.

**Fix:** Only internal errors, which include the one behind code 462, are marked.

**Tests:** `tests/regressions/storage/full_disk_move_reports_timeout.py`.
