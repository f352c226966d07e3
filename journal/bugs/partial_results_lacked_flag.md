# `allowPartialResults` omitted a shard without saying so

**Found by:** A reviewer of the design (a model).

**Symptom:** A `find` on a view, or with a text score, returned 22 of 40 documents without `partialResultsReturned`.

**Cause:** Each source had to forward `is_partial` from its input, and the default was false.

**Fix:** The method is gone. The permission for partial results is a shared flag, which every scan of the plan sets and the cursor reads.

**Test:** `tests/regressions/design/partial_results_lack_flag.py`.
