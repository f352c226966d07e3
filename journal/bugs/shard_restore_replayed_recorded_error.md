# restore --shard kept failing after the cause was removed

**Found by:** A tester of the operator's tools (a model).

**Symptom:** The command failed on a full disk, or on an index that refused parallel arrays. Every repetition failed with the same message, although
the cause was gone.

**Cause:** It stopped at a statement's error without a checkpoint. The repetition had the same write identity, so the retry records repeated the error.

**Fix:** Every statement error but a duplicate `_id` is a refusal: a checkpoint records it, and a repetition tries the document under a new identity.

**Cost:** On a full disk, the command sends up to 100,000 documents of each collection before it fails.

**Test:** `tests/regressions/operations/shard_restore_replays_recorded_error.py`, also with `--index`.
