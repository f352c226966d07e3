# A write ignored its hint

**Found by** a tester of clients and queries (a model).

**Symptom:** `deleteMany` with the hint of a partial index of 20,000 documents deleted 23,712. A write by `_id` ignored
any hint.

**Cause:** A multi-document write whose index scan needs more than one batch falls back to key order, and that plan
dropped the hint. A write by key has no plan, and neither has the second phase of a write without the shard key.

**Fix:** All three paths resolve the hint, and skip a document that a hinted sparse or partial index omits. Sending a
hinted write by key through the planner would have left the third path open.

**Tests:** `tests/regressions/clients/multi_write_ignores_hinted_partial_index.py` and the hint cases of
`tests/regressions/clients/command_differences.py`. No test changes a document between the two phases.
