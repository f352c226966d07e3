# Deleted large documents were never freed beside many small ones

**Found by** a tester of the storage layer (a model). After 99% of a shard's bytes were deleted, its disk stayed full.

**Cause.** The removed bytes were estimated as the tombstones' count times the mean size of all values.

**Fix.** Each table file's properties hold one key per 256 KiB of values, so a key is sampled in proportion to its size. While tombstones exist, the
reclaimer looks up 256 of these keys, or 1,024 on a full disk, and the absent ones give the removed bytes. The old estimate still applies too, and
is the only one for files that 69cc460 wrote, until a compaction rewrites them.

Carrying each document's size in the log would be exact. But it changes the entries, and a compaction would have to track which sizes it has freed.

**Cost.** Those look-ups, at most every 10 s and only after the files have changed.

The reclaimer also survives a failure to create its thread now. That has no test.

**Tests.** `ReclamationTest.FreesAFewLargeValuesAmongManySmallOnes` and `tests/regressions/storage/deleted_large_documents_keep_disk_full.py`.
