# The retry of a write without the shard key was reported as not applied

**Found by** a tester of routing (a model).

**Symptom:** The retry got one shard's error for a dropped hinted index, while the shard with the record had refused a
stale version.

**Cause:** Any shard's error became the result. A shard also sent it without confirming that it was primary, and it was
not recorded.

**Fix:** An error counts as an answer without a record, and becomes the result only if every owner has answered. It is
recorded like "no match", through the new field `Statement.error`, which costs a failing write one more round trip. A
shard of the previous release records an empty result.

**Tests:** `tests/regressions/routing/keyless_retry_reports_not_applied.py`; `tests/faults/extreme_keys.test.js` for the
record.
