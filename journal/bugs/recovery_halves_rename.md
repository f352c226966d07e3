# recover-config applied half of a rename

**Found by:** A tester of the operator's tools (a model).

**Symptom:** The target of a rename with `dropTarget` was dropped, and the source kept its name.

**Cause:** The source's owners learn of the rename only after the target's drop, so the recovery saw a plain drop.

**Fix:** The list that every shard logs before the drop names the rename. A recovery completes it if a shard has the target's
tombstone and the source still has its former key version.

**Test:** `tests/regressions/operations/recovery_halves_rename.py`.
