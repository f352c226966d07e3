# A slow write of one document began again after each move

**Found by** a developer who read the [fix for searches](timeout_despite_progress.md) (a model).

**Symptom:** An update by key that replaces 60,000 index keys failed with code 262 after 10 s, while an empty range moved ten times a second.

**Cause:** The step that stages a prepared write checks the shard version again, and every move raises that. Only a search adopted the new
version. A background check of unique keys was discarded at each move too.

**Fix:** `WriteCommand` adopts the version for every single-document statement of a request that has passed the check once, if the shard owns the
step's keys and neither the name nor the shard key has changed. Each step reads the document, the retry record and the session's attempt again,
and those move with the key, so a range that left and returned does no harm. The `_id` index, the only unique one whose conflicts can be in
another range, is checked in that step and not in the background. The same update now took 0.6 to 1.5 s.

**`updateMany`** cannot simply adopt the version. Its batch does not observe the removal of a range, so it could
[restore a deleted document](search_restores_deleted_document.md), and its counts are for the ranges that the shard owns at the router's version.
Scanning again after each move was rejected without a trial, because a slow scan would never end. Instead, a request that is refused during a
preparation writes that one document, if it is unchanged and the shard still owns the request's keys up to it, and replies with a resume key behind it. The
keys below it already have records. The router sends the rest under its next map. The update now took 0.3 s.

It still begins again if that document or an earlier key of the request has left the shard. With a temporary probe, 55 of 800 simulator seeds that
emphasize multi-document writes and moves completed such a write, and none failed. On real processes, 235 slow updates of 40 documents beside 899
moves and killed primaries had exact counts and changed each document once.

**Tests:** `tests/regressions/clients/slow_write_restarts_at_moves.py`, with and without `--many`, and `slow_update_many_during_moves.py`. A build that does
not read the document again failed the latter in 3 of 3 runs. That needs a collection without an index: otherwise the removal of a range waits for the document's lock.
