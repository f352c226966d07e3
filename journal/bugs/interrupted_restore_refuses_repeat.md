# An interrupted restore into a new directory could not be repeated

**Found by:** A tester of the operator's tools (a model).

**Symptom:** The manual says to run the command again. With `--base-port`, as in its first example, that failed: the options "need a --directory
without a cluster".

**Cause:** The first run had created the cluster, and start options were refused for any existing one.

**Fix:** They are refused only if the cluster has another shape or other settings. Otherwise the command starts the cluster, which completes an
interrupted first start, and restores into it.

**Test:** `tests/regressions/operations/interrupted_restore_refuses_repeat.py`.
