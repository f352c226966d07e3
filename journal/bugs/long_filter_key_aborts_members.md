# A long key in a filter aborted a shard's members

**Found by** a tester of access control and extreme input (a model).

**Symptom:** An update by an `_id` of 26 MB aborted the primary, and then its successor.

**Cause:** Its retry record held the key twice, and exceeded the largest log entry. Only the intervals of searches were
shortened. A multi-document write could also record thousands of long intervals in one entry.

**Fix:** The router cuts a point key one byte after the limit of document keys, and the shard shortens every recorded
interval. A multi-document write ends its request after 4 MiB of records.

**Tests:** `tests/regressions/limits/long_filter_key_aborts_members.py`; `tests/faults/extreme_keys.test.js` for many
intervals.
