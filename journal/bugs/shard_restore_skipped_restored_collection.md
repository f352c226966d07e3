# restore --shard skipped a collection that had been dropped and restored

**Found by:** A tester of the operator's tools (a model), by reading; then shown on real processes.

**Symptom:** A collection was dropped and restored, and its shard was lost before the next backup. `restore --shard` with the same backup printed
a notice, loaded none of its 100 documents and exited with 0.

**Cause:** The restored collection has a new incarnation, and nothing told it from one that clients had created under the same name.

**Fix:** A restore records the backup's time and the former incarnation in the catalog, and `restore --shard` matches those too. Another backup of that
collection makes the command fail and name the right one. Failing for every reused name was rejected: with a collection that an application
recreates daily, the command would never succeed.

**Second fix:** A collection that commit 69cc460 restored has no such record, and `recover-config` forgets it, so both still got status 0. Now a skipped collection
stays [lost](../lost_ranges.md) and the command fails. The operator names its source with `--collection` and `--as`, or accepts its loss.

**Tests:** `shard_restore_skips_restored_collection.py` and `shard_restore_skips_collection_without_origin.py` in `tests/regressions/operations`.
