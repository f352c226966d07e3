# Aggregations of a router's own documents could not be stopped

**Found by** a tester of access control and extreme input (a model).

**Symptom:** Four `$currentOp` pipelines of a user without a role ignored `maxTimeMS`, and blocked all TLS handshakes
after the user had gone.

**Cause:** They ran as one job in the compute pool. A collection's pipeline ran in steps, but measured a step by the
work budget, which `$unwind` replenishes.

**Fix:** Both run in steps of 10 ms in the scan pool, which a router does not otherwise use. `maxTimeMS` and
cancellation also stop a step inside `$unwind`. An expansion is suspended between steps, so other aggregations get
their turns.

**Tests:** `tests/regressions/limits/local_scan_blocks_router.py`.
