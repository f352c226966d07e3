# An aborted transaction leaves its collection and indexes behind (open)

**Found by** the drivers' specification tests, and a tester of reports (a model).

**Symptom:** A transaction creates a unique index on a new collection, inserts, and aborts. The empty collection stays, and its index refuses later duplicates.

**Cause:** A shard can hold a transaction's writes only in a collection that exists, so the router creates it at the first write.

**Not fixed.** These designs were worked through on paper, and none was built:

- Dropping the collection at the abort can delete another client's acknowledged insert, which reaches the shard without the config service.
- Dropping only the indexes can remove one for which another client's `createIndexes` has succeeded as a no-op. A retry of the transaction would also fail with 263, because the collection exists.
- Writing into a temporary collection and renaming it fails because a rename aborts the transactions that hold its documents.
- A provisional collection would work: the catalog names its transaction, every other client treats it as absent, and the commit's decision confirms or drops it. Every planner, listing,
  backup and recovery must then know that state, and one that does not can lose data.

**Test:** `tests/regressions/transactions/abort_leaves_created_collection.py`, which is expected to fail.
