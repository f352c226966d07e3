# A lost index that refused a surviving document blocked the shard

**Found by** a fixer (a model), by reading.

**Symptom:** A shard had lost its majority, and with it the deletion of a document with parallel arrays and the build of an index
on them. Every collection of the shard failed with code 262. During a rename, `dropIndexes` cannot end that, because it waits for the rename,
which waits for the shard.

**Cause:** The repair removed an index only for a duplicate key. No other error of a build named its index.

**Fix:** An error that a document causes in a build ends with the index's name, and the repair removes that index. For the limit on all entries
of a document, it is the new index with the most bytes. The event `unique_index_removed` became `index_removed`.
Removing every unfinished index was rejected, because it would remove valid unique ones.

**Tests:** `tests/regressions/operations/lost_index_refuses_document.py`, also with `rename`.
