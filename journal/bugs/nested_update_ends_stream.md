# Small changes in every element of a large array ended a stream

**Found by** a developer who read the [earlier fix](array_update_ends_stream.md) (a model).

**Symptom:** `$inc` on one field in each of 1,000 elements of a 9 MB array, or in 1,000 subdocuments, gave an event with the whole container.
Under `updateLookup` every resume failed with code 10334. MongoDB 7.0.34 names the paths.

**Cause:** An array exempted one change for each element from the limit of 256, and measured the whole element instead of its change. A
subdocument exempted none.

**Fix:** One rule holds for every container. Its changes are exempt if their paths and values are smaller than it, and the paths take at most a
quarter of its size.

**Cost:** A change record can take a quarter of its document's size, and not a sixteenth. Its format is unchanged.

**Test:** `tests/regressions/clients/nested_update_ends_stream.py`.
