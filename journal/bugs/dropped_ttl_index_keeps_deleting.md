# A dropped or lengthened TTL index went on deleting

**Found by:** A tester of expiry (a model).

**Symptom:** While one shard was down, `listIndexes` showed the index as dropped or lengthened and a repeated `dropIndexes`
answered 27. The healthy shard deleted 100 new documents under the old definition.

**Cause:** The catalog replaced the definition when the operation started, before any shard knew of it.

**Fix:** The owners first suspend the index's expiry while the old definition stays listed; `pending_metadata` then replaces it,
and a second round delivers it. That order also keeps a shortened expiry from deleting before it is listed. `dropIndexes` and
`collMod` wait for a change that is on its way to the owners before they answer from the list, and `createIndexes` waits for a
pending one.

Other indexes are still unlisted first and removed from the shards afterwards, so that a listed unique index is always enforced.

**Test:** `tests/regressions/expiry/dropped_ttl_index_keeps_deleting.py`, also with `--coll-mod`; `IndexPlansTest`.
