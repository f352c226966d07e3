# A step-down ended a restore with a false duplicate key error

**Found by** a tester of backups (a model).

**Symptom:** `restore` exited with E11000 after a planned hand-over.

**Cause:** A request that had logged some of its runs failed with a plain `not_primary`. The tool repeated it, and took the stored documents for duplicates.

**Fix:** Once a run has been accepted, the request's failure has an unknown outcome, after which the tool ignores duplicates.

**Tests:** `tests/regressions/backup/restore_fails_at_step_down.py`.
