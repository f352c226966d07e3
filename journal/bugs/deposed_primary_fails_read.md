# A deposed primary failed a read because of its outdated state

**Found by** a tester of replication and routing (a model).

**Symptom:** A paused primary resumed after its successor had corrected a document or built an index. A later scan
failed with code 241 for the overwritten value, or with code 2 for the hinted index. Drivers retry neither.

**Cause:** A scan confirmed its authority only before it returned documents. Errors of planning and evaluation returned
earlier.

**Fix:** Every error that reaches the client is confirmed as a result is. Reads by key and writes already did so. A
failing scan now takes one exchange with a follower.

**Tests:** `tests/regressions/routing/deposed_primary_fails_read.py`, with `document` and `hint`.
