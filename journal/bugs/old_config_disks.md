# Old config disks served an outdated catalog

**Found by:** A tester of documented and suspected bugs (a model).

**Symptom:** After all three config members restarted on older copies, a router found 0 of 100 documents of a later collection,
and a backup without them exited with 0.

**Cause:** Shards compared only the config service's identifier, which an old copy shares.

**Fix:** Each change of the catalog has a version, and each term's changes have a random epoch, because a rolled-back catalog
repeats versions. Every shard logs the latest pair and refuses a history without it. The primary commits that refusal, which is
final, and sends nothing else to a shard that has not accepted its history in this term. Clients wait for the shards only after an
election that may have lost entries, so an ordinary failover waits for none. It costs one entry on every shard per catalog change,
at most ten a second unless a request waits, and one more commit before a shard's part of a catalog operation. If every shard that
has logged a later version is down and another one answers, the old catalog is served until one of them returns.

**Test:** `tests/regressions/known/old_config_disks_serve_stale_catalog.py`, `ConfigRollbackScenario`.
