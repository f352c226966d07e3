# The generator missed a hang late in a long batch

**Found by** a review of the fault tests (a model).

**Symptom:** `tests/hostile` accepted a batch of over 2,000 updates or deletes that hung after its 32nd statement.

**Cause:** Such a batch has a `maxTimeMS` of 5 s, and after an expiry only its first 32 statements had to complete. A change stream cannot show its
progress, because statements may rightly write nothing.

**Fix:** Prefixes of 64, 128 and more statements are then repeated without `maxTimeMS`, until one takes 5 s or is the whole batch. That covers
every statement that the batch could have reached, at its own index. Each prefix has the fixed timeout of 120 s.

**Limits:** A hang that does not recur goes unnoticed, and a node fault that delays a prefix for 5 s ends the repetition early.

**Test:** In `tests/hostile/hostile.test.js` a proxy hangs at the 200th statement, or answers after 5.1 s. The former check accepts the hang.
