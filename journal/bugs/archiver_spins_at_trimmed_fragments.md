# The archiver looped at a write whose fragments were trimmed

**Found by** `tests/hostile`, which reported a gap of one tick once gaps needed proof.

**Symptom:** The archiver logged `archive_gap` for one tick of hybrid time after another, without a pause.

**Cause:** The log reached back to the archiver's position, but no longer held the first fragments of a later large write. That write failed
the whole reply. The request that finds the end of a gap read only the next entry, found it intact, and so skipped one tick. A second has 2^32 ticks.

**Fix:** A reply ends before such a write, so the earlier changes are returned. A request that accepts a gap skips the write if it comes first.

**Test:** `ChangeHistoryScenario.OneGapSkipsAWriteWhoseFragmentsAreTrimmed`.
