# Only EIO counted as damage

**Found by** a tester of the storage layer (a model). While a primary's table files failed with EUCLEAN, it stayed primary and reads timed out.

**Cause.** `convert_status` searched RocksDB's message for the text of EIO alone.

**Fix.** Every errno is damage, except those that blame the process: a lack of memory, descriptors, space or permissions. A repair would not change those.

**Test.** `tests/regressions/storage/unreadable_table_file_is_not_repaired.py`.
