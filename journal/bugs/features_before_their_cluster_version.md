# Features of 0.3.0 reached clusters and backups of the format of 0.2.0

Found by a tester of backups and a tester of upgrades (models). Three paths had the same mistake:

- `restore` loaded text indexes and collations into a cluster that was not finalized. A collation vanished, or a rollback stopped the shard.
- A roll-forward across `finalize-upgrade` kept the old format version, and 0.2.0 restored it without validators and views.
- An ascending index with the option `min` made a rolled-back member exit.

## Cause

Each router command had its own list of new features. The restore and the roll-forward had none, and the list for indexes lacked five options.

## Fix

`IndexSpecification::requires_release_0_3` is the one list for indexes. `find_release_0_3_feature` applies it and the collection's other properties to a manifest. The restore asks it
before it changes anything, and the manifest's format version follows it. The config service's separate check of validators, which failed a restore halfway, is gone.

## Test

`backup/restore_ignores_cluster_version.py`, also with `--collation`, `backup/roll_forward_keeps_former_format.py` and `upgrade/index_option_prevents_rollback.py`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
