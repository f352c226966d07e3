# A failed recover-config kept its backup's users

**Found by:** A tester of the operator's tools (a model).

**Symptom:** After a failed run with an old backup and a correct one with a newer backup, a dropped root user logged in.

**Cause:** The command stored the users before it checked the shards, and skipped those that existed.

**Fix:** The users are part of the change that adds the shards.

**Test:** `tests/regressions/operations/failed_recovery_keeps_stale_users.py`.
