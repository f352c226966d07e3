# A set on copies of its disks of b21c06d is refused after the upgrade

**Found by** a tester of the recent fixes (a model).

**Symptom:** A shard was started on copies of its data directories from before the upgrade from b21c06d. Its requests
failed with code 262, as for a set that formed from empty disks. Nothing is answered wrongly.

**Cause:** A set of format 1 has no identifier, and draws a random one at its upgrade. The copies draw another.

**Fix:** None; still open. Commit 69cc460 has already given the upgraded sets random identifiers, so deriving one from
the data would not help them. Accepting any unclaimed set that has the shard's collections was rejected too: it could be
another cluster's, and routers, backups and resume tokens are bound to the identifier. The upgrade steps ask for a new backup.

**Tests:** `tests/regressions/upgrade/format_1_disks_form_another_set.py`, which is expected to fail.
