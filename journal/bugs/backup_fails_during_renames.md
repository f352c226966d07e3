# A backup failed while clients renamed collections

**Found by:** A tester of the operator's tools (a model).

**Symptom:** While 24 clients renamed collections with `dropTarget` in a loop, `backup` failed after 30 s with "found no consistent cut in 5 attempts".

**Cause:** A cut was rejected if any rename was in progress, because it may lack the dropped target while the source has its former name.

**Fix:** If every owner still has the target in the cut, the backup holds both collections as before the rename. Otherwise it holds the
source under its new name. Treating every such rename as complete was rejected: a roll-forward to just before the rename's first change event
would then lack the target. Unlimited attempts were rejected too, because they need never end.

**Test:** `tests/regressions/operations/backup_fails_during_renames.py`.
