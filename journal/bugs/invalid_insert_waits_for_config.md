# In a config outage, an invalid shard key fails a whole unordered insert

**Found by** two testers (models).

**Symptom:** With the config service down, an unordered insert whose third document has an array in the shard key fails with code 262. The later documents are not inserted.

**Cause:** The shard key may be that of a stale map, so the router has the config service confirm it before it reports code 61.

**Fix:** An owner of the collection confirms the map, by a linearizable read of no keys. Whatever changes the shard key makes every owner refuse the former map.

**Rejected:** Deferring that document would insert the others, but the command would still fail, and it would change which of two conflicting documents is stored.

**Test:** `tests/regressions/clients/invalid_insert_waits_for_config.py`.
