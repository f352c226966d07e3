# A set on copies of its disks of b21c06d is refused after the upgrade

**Found by** a tester of the recent fixes (a model).

**Symptom:** A shard was started on copies of its data directories from before the upgrade from b21c06d. Its requests
failed with code 262, as for a set that formed from empty disks. Nothing is answered wrongly.

**Cause:** A set of format 1 has no identifier, and draws a random one at its upgrade. The copies draw another.

**Fix:** Members whose log has no identifier ask the config service before they campaign. If it lists the same members with an
identifier, their disks lack the entry that assigned it. They then wait for `accept-loss`, take that identifier, and are repaired like any
set on old disks.

Deriving the identifier from the data would not help the sets to which commit 69cc460 has already given a random one. Taking the registered
one without consent would silently give up every write since the upgrade.

**Tests:** `tests/regressions/upgrade/format_1_disks_form_another_set.py`.
