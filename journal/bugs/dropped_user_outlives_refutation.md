# A dropped user logged in after a shard had refuted the catalog

**Found by:** A tester of the fix `old_config_disks_with_stopped_shards.md` (a model).

**Symptom:** A router loaded the users of old config disks while the shard that knew better was down. It kept them after `catalog_outdated`.

**Cause:** The router took the refusal for an outage, in which cached users keep working.

**Fix:** A list of users says whether the shards have confirmed its catalog. A router replaces an unverified list with any later one, and clears it at a refusal.

**Test:** `tests/regressions/operations/dropped_user_outlives_refutation.py`.
