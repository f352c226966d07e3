# A write whose filter used `$rand` never found its document again

**Found by** a tester of clients and queries (a model).

**Symptom:** On a sharded collection, `updateOne({$expr: {$lt: [{$rand: {}}, 0.001]}}, ...)` failed with code 262.

**Cause:** The write that follows a look-up evaluates the filter again, and drew another value. So does a sorted search that reloads its best match.

**Fix:** In a write's filter, `$rand` is a function of the session, the transaction number, the statement's index and the document's `_id`. Every request of the command
knows those, so no message changed. A checksum of the located document, as the tester proposed, would not have covered the search, or a document that another client updates.

**Test:** `tests/regressions/clients/random_filter_fails_write.py`.
