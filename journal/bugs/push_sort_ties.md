# `$push` with `$sort` ordered equal elements unlike MongoDB

**Found by** a model as an untested lead, and confirmed against MongoDB by a developer (a model).

**Symptom:** In random arrays with ties, the result differed from MongoDB 7.0's in none of 120 with up to 16 elements, and in all 160 with 17 to 200.
With `$slice`, other elements can survive.

**Cause:** Waybill's sort was stable. MongoDB's order is that of libstdc++'s `std::sort`.

**Fix:** The stable sort now only ranks the elements, and `std::sort` orders them by rank. All 320 arrays of up to 5,000 elements then agreed. Sorting the elements
directly was rejected without a trial: introsort needs more comparisons on a nearly sorted array, so updates that succeed today would exceed the work limit.

**Cost:** One more comparison per element counts toward that limit. Equal elements no longer keep their order. The agreement depends on the standard library's algorithm.

**Test:** `tests/regressions/clients/command_differences.py push_sorts_equal_elements`.
