# A second restore --shard kept the first backup's versions

**Found by** a tester of the operator's tools (a model).

**Symptom:** After `restore --shard`, a second one with a rolled-forward backup exited with 0 and said that only later
writes were lost. 80 of 100 documents had old versions, and 20 deleted ones existed.

**Cause:** The load keeps every document that exists, because a client may have written it since the reset. It cannot
tell those from the first backup's.

**Fix:** The catalog records the first backup whose load began. A collection that was loaded completely is left
unchanged, one whose load was unfinished is completed, and in both cases the command fails and names the way to the
other versions. A merge would need the first backup too. It costs one catalog change per restored collection.

**Tests:** `tests/regressions/operations/second_restore_keeps_old_documents.py`, also with `--unfinished`.

**Correction:** A tester of this fix (a model) reset the shard a second time. The first, restored loss then kept the second from
being recorded as restored. Restored losses are now skipped while the collection has a pending one.
`tests/regressions/operations/second_reset_restore_never_completes.py` shows it.
