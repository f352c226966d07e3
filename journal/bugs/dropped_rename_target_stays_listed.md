# A rename's target stayed listed after dropDatabase

**Found by:** A tester of the fix for [the unlisted target](rename_target_is_unlisted.md) (a model), which had caused it.

**Symptom:** While a rename with `dropTarget` waited for a paused shard, `dropDatabase` of the target's database answered ok and
the target was still listed.

**Cause:** The listed summary is in the source's record, and `dropDatabase` looked only at the database's own records.

**Fix:** `dropDatabase` waits for such a rename, as it does for one out of the database.

**Test:** `tests/regressions/review/dropped_rename_target_stays_listed.py`.
