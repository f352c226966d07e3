# A multi-document write miscounted after its index was dropped

**Found by** a tester of expiry (a model).

**Symptom:** `updateMany` reported `n: 0` and an error after it had written up to 894 documents.

**Cause:** A planning error bypassed the retry records, which hold the counts of earlier steps.

**Fix:** A planning or syntax error takes the path of a filter's error: it is recorded for the remaining keys, and the
earlier records are added.

**Tests:** `tests/regressions/expiry/update_many_miscounts_after_index_drop.py`.
