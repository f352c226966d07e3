# A read whose batch outlasted the request timeout never succeeded

**Found by:** A tester of the known issues (a model).

**Symptom:** An aggregation with two `$unwind` stages on one document failed with code 262 at each attempt.

**Cause:** A batch cannot end within a document, and only writes extended their deadlines.

**Fix:** A scan that may build large results extends its deadline while a thread runs its stages, which the query limits bound. A wait
for a thread or the disk extends nothing, and neither does a command with `maxTimeMS`.

**Test:** `tests/regressions/known/slow_batch_never_succeeds.py`.
