# No archiver archived a recovered config service

**Found by** a tester of the operator's tools (a model).

**Symptom:** After `recover-config`, a roll-forward of a new backup ended at the backup and exited with 0. The metric of
the config set was infinite, so no alert fired.

**Cause:** The fix that ends older change streams logs the loss of shard 0, which stands for the former config service.
The archiver keeps the config set as shard 0, and took it for lost.

**Fix:** The archiver ignores that change. The other readers of it are the change stream, for which it is meant, and the
catalog replay, which has no shard 0.

**Tests:** `tests/regressions/streams/archive_stops_after_recover_config.py`.
