# An interrupted prepare crashed the former primary

**Found by** a tester of all promises (a model).

**Symptom:** A participant's primary lost its role between two parts of a prepare. It aborted with "two transactions lock" when it applied its successor's next prepare.

**Cause:** At a step-down it kept all locks of a transaction that had one applied part. The successor had only those of the committed parts.

**Fix:** It keeps as many locks as the applied parts list. A later part takes its locks again when it is applied.

**Tests:** `tests/regressions/transactions/interrupted_prepare_crashes_former_primary.py`.
