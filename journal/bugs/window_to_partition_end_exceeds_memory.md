# A large sliding window failed far below the documented memory

**Found by** a tester of queries (a model).

**Symptom:** Four sums over `["current", "unbounded"]` failed with code 292 on 260,000 documents.

**Cause:** A sliding window kept a state of about 100 bytes for each of its rows.

**Fix:** It keeps the states of one block of 1,024 rows and one for each other block, and computes a block again when the window reaches it.

**Cost:** A window of more than 1,024 rows adds each row three times instead of twice.

**Tests:** `tests/regressions/queries/window_to_partition_end_exceeds_memory.py` and `large_sliding_windows_are_exact.py`.
