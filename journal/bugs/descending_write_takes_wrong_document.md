# A write in descending natural order took the wrong document

**Found by** a tester of clients and queries (a model).

**Symptom:** `findOneAndDelete` sorted by `$natural: -1` removed the fourth document from the end.

**Cause:** The search reads four matches at a time, and of equal sort keys it took the least document key.

**Fix:** It breaks ties in the direction of the scan. Between shards natural order remains undefined, as for `find`.

**Tests:** `delete_last_in_natural_order` in `tests/regressions/clients/command_differences.py`.
