# A roll-forward to just before a rename lacked its target

**Found by** a tester of the operator's tools (a model).

**Symptom:** With `--before` the time of the `rename` event of a rename with `dropTarget`, the result had the source
under its old name and no target.

**Cause:** The replay removed the target at its drop, which is an earlier log entry than the rename, and which streams
no longer show.

**Fix:** The replay keeps a rename's target until the rename replaces it. It also ignores the removal of records: that
follows a drop or is part of a rename, and a second roll-forward from between the entries would lose the target there.

**Tests:** `tests/regressions/streams/roll_forward_splits_rename.py`.
