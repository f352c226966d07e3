# Commands timed out while they progressed and other ranges moved

**Found by:** A tester of the clients, and a tester who followed up leads (models).

**Symptom:** `updateMany`, scans and writes without the shard key failed with code 262 after 10 s while empty ranges moved.

**Cause:** A round was progress only if every shard's call succeeded, so one stale refusal hid the others' work. A search without the
shard key began again on every shard after each change of the routing table.

**Fix:** `Dispatcher::record_partial_progress` renews the deadline if some call advanced and every shard answered. The time of an
unanswered call still counts, or a dead shard would cost `attempt_timeout` for each batch of the others. A shard continues a look-up
after its version rises, and reports the keys that it kept. The router searches only the rest in its next attempt. It still writes
only after an attempt that every owner answered under one table. A search whose keys all lie on one shard continues under that
shard's new version, if the shard still owns all of them and the shard key is the same.

**Test:** `tests/regressions/clients/multi_write_times_out_despite_progress.py`, `leads/scan_times_out_despite_progress.py`.
