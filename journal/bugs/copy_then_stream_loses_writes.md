# A consumer that copied a collection and then streamed lost writes

**Found by** a tester of the clients (a model).

**Symptom:** A consumer took an `operationTime`, read a collection from the primaries with that `afterClusterTime`, and
started a stream at it. 13 and 25 of 160 consumers lacked an acknowledged insert in both. Commit 69cc460 has the bug
too.

**Cause:** A primary ignored `afterClusterTime`, because its reads are linearizable. But an entry gets its time when it
is appended, and is readable only once it has committed.

**Fix:** A primary whose applied time precedes `afterClusterTime` first waits for its pending entries. That can add one
commit to a read in a causally consistent session. It logs no entry to reserve the time, as it does for a stream,
because reads must go on with an exhausted disk; the read's confirmation carries its clock to a quorum instead.

**Tests:** `tests/regressions/streams/copy_then_stream_loses_writes.py`.

The first version waited for any pending entry. A tester of this fix (a model) showed that a write which waits for disk space then blocked every
read of such sessions. A read now waits only if a pending entry changes one of its keys, or a document within its scan's bounds
(`tests/regressions/storage/causal_read_blocks_on_exhausted_disk.py`). Such a read cannot be answered before that write's outcome is known.
