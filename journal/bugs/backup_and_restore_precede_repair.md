# Backups and restore --shard did not wait for a shard's repair

**Found by:** A tester of the operator's tools (a model), by reading.

**Symptom:** After a lost majority, both commands exited with 0 too early. A backup held duplicates together with the unique index that the shard was
rebuilding, so its restore failed. `restore --shard` loaded an earlier loss, and not the range that the repair then found empty.

**Cause:** Both read the catalog while the config service was still comparing it with the shard. A backup compared only the shard keys.

**Fix:** A shard reports whether it awaits its confirmation. A backup chooses its cut, and `restore --shard` lists the losses, only after that.
They fail after 30 s and 60 s.

**Also changed:** `restore --shard` called a collection "not in the backup" if it had been dropped and restored from that backup. The notice
now says that it is a later collection of the same name, and how to get the documents. They are not loaded, because the catalog does not record
where a collection came from.

**Tests:** `backup_during_index_repair.py` and `shard_restore_precedes_repair.py` in `tests/regressions/operations`.
