# restore --shard asked for a backup that it then refused

**Found by:** A tester of recent fixes (a model).

**Symptom:** A collection was restored from another cluster's backup, and its shard was lost before the next backup. The command named that backup as
the one to use, and refused it as another cluster's.

**Cause:** The check of the cluster's identity ignored the collections' origins.

**Fix:** Another cluster's backup is accepted for the collections whose origin names it, and loads no others. If another collection with lost ranges
has a name of that backup, the command fails after the load.

**Test:** `tests/regressions/operations/restored_collection_refuses_its_backup.py`.
