# An update of two array elements ended a stream

**Found by:** A tester of the clients (a model).

**Symptom:** `$inc` on two elements of an 8.7 MB array gave an event of 17.7 MB under `updateLookup`. Every resume failed with code 10334.

**Cause:** The description compares the two documents, and took a second changed element for a shift. It then held the whole array.

**Fix:** Changed elements are named by index. The old rule remains for the arrays that `$push` or a `$[]` path rewrote, which MongoDB 7.0 also
reports whole; the update names those. Changed elements, like appended ones, do not count toward the 256 changes while their paths are a small
part of the array, and they are at most half of it. A value's offset in the patch is now a binary search, because there can be 50,000 of each.

**Tests:** `tests/regressions/clients/array_update_ends_stream.py`; `UpdateDescriptionTest`.
