# A slow write of one document began again after each move

**Found by** a developer who read the [fix for searches](timeout_despite_progress.md) (a model).

**Symptom:** An update by key that replaces 60,000 index keys failed with code 262 after 10 s, while an empty range moved ten times a second.

**Cause:** The step that stages a prepared write checks the shard version again, and every move raises that. Only a search adopted the new
version. A background check of unique keys was discarded at each move too.

**Fix:** `WriteCommand` adopts the version for every single-document statement of a request that has passed the check once, if the shard owns the
step's keys and neither the name nor the shard key has changed. Each step reads the document, the retry record and the session's attempt again,
and those move with the key, so a range that left and returned does no harm. The `_id` index, the only unique one whose conflicts can be in
another range, is checked in that step and not in the background. The same update now took 0.6 to 1.5 s.

**Still open:** The same update as `updateMany` fails as before, and no fix was built. Its batch does not observe the removal of a range, so under an adopted version it could
[restore a deleted document](search_restores_deleted_document.md), and its counts are for the ranges that the shard owns at the router's version.

**Test:** `tests/regressions/clients/slow_write_restarts_at_moves.py`; with `--many` it shows what is open.
