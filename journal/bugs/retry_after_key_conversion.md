# A retry applied twice after the conversion had moved its document

**Found by** a tester of the recent fixes (a model).

**Symptom:** An `$inc` on b21c06d, retried after the upgrade, left the counter at 2. This was a regression of the fix
that sends a document to the owner of its converted key.

**Cause:** The session's mark stayed with the former owner, and the retry went to the new one.

**Fix:** A shard sends the collection's marks before its first document to each owner. They are stored without retry
records, so a retry of a write from before the upgrade fails there with code 217.

**Tests:** `tests/regressions/upgrade/retry_after_key_conversion.py`.
