# An unreadable table file in level 0 crashed its member at every start

**Found by** a tester of storage (a model).

**Symptom:** Every start ended with SIGSEGV, so the member never repaired itself. It needed a file of level 0 that does not open, after one with a range tombstone.

**Cause:** The engine reopens a damaged database without `paranoid_checks`. If an iterator of RocksDB 7.8 then cannot open a file of level 0, it takes the preceding file's
iterator of range tombstones for this file's, and frees it twice.

**Fix:** Such a database first gets an iterator that ignores range tombstones. It either opens every file of level 0 for good, or fails, and the store then does not open and is copied
from a peer. Opening the files with a separate reader was rejected: after an intermittent error, RocksDB could still lack its own. It costs nothing on an intact store.

**Test:** `tests/regressions/storage/damaged_table_file_crashes_start.py`, also with `--remove` and `--truncate`.
