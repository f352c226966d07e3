# An insert that was retried across the upgrade from b21c06d was stored twice

**Found by:** A tester of upgrades (a model).

**Symptom:** 40 inserts without `_id` under `{_id: "hashed"}`, and their retries after the upgrade, stored about 60 documents.

**Cause:** b21c06d derived the `_id` from the session, the transaction number and the index. Later routers [agree on one](../retry_records.md#generated-values-in-a-shard-key)
that has the time, so the retry went to another shard than its record.

**Fix:** Before it proposes its values, a router asks the owners of the derived `_id`s whether the command has written there under a mark without key
bounds, which is what b21c06d left. If so, it proposes the derived `_id`s. The first proposal still decides for all routers. Asking for the first
statement's record would miss an unordered batch that had reached only other shards.

It asks only for a collection that b21c06d created, which its small incarnation number shows. Deriving the `_id`s again for all such collections
was rejected: their time is random, and a retry across the upgrade from 69cc460 would be stored twice instead.

**Cost:** On those collections, a retryable insert whose shard key has a server-generated `_id` makes one more round of calls, and needs those shards too.
Drivers generate `_id` themselves by default. The fix needs upgraded shards and routers; a router of 69cc460 fails a command for which derived `_id`s were agreed.

**Test:** `tests/regressions/upgrade/upgrade_repeats_retried_insert.py`.
