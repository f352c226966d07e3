# Old disks of the whole cluster lost a catalog change that a router knew

**Found by** a reader of the journal (a model), which called the case undecidable.

**Symptom:** The config members and the shard rebooted on old disks beside a running router. Its acknowledged `balancerStop` was gone, without a question.

**Cause:** Only the shards were witnesses of the catalog.

**Fix:** After a catalog command, the router asks the config primary for its last commit, which costs one round trip. After an election that may have lost entries, the config primary asks the
routers once the shards have confirmed, and waits for `accept-loss config` if it lacks such a commit. Refusing the election instead would also have changed every case that the shards already
refute. Marking the catalog as outdated would force `recover-config` on an operator who restored the snapshot on purpose.

A router that has restarted knows nothing, and [that case stays open](../commit_evidence.md#what-remains-undecidable). Commands of `waybill cluster`, and a collection that a write creates, have no such witness.

**Tests:** `tests/regressions/identity/old_disks_lose_catalog_change.py router`. Its first version looked for a lost user, and passed without the fix because the router had cached that user.
