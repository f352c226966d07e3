# One prepared transaction kept a rebooted shard from serving any collection

**Found by** a tester of all promises (a model).

**Symptom:** A coordinator was down, and an index build waited for its transaction on a participant. After a reboot, that participant served nothing until the coordinator returned.

**Cause:** The repair includes the steps of running operations, which wait for prepared transactions, and the confirmation was for the whole shard.

**Fix:** If the shard lacks only drops and indexes, and has accepted no loss, the config service names those collections, and the primary serves the others. It keeps that answer
in memory, for its term. Omitting the step instead would be wrong, because the operation may hold the shard's answer from before a loss.
Collections with global indexes, catalog changes and TTL still wait for the whole confirmation.

**Tests:** `tests/regressions/transactions/prepared_transaction_blocks_rebooted_shard.py`.
