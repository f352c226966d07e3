# A retry was applied again after restore --shard

Found by reading the manual, which admitted it (a model). An `$inc` that a backup held was applied again by its retry, after `reset-shard` and after a lost move.

## Cause

A backup had the write's effect, but not its session's mark.

## Fix

The manifest has each collection's marks as of the cut. The archive has the marks of each entry with changes, and a roll-forward adds those of its last 24 hours.
`restore --shard` stores them before the documents, without retry records, so the retry is refused with code 217. A write after the backup lost its effect with its
mark, and its retry applies once.

Refusing every unknown session for a while was rejected: a driver's retry looks like a first attempt, so every new session would fail.

## Cost

By calculation, about 30 bytes in the manifest for each session and collection with a write in the last 24 hours, and as many for each archived write command. A backup
rewrites them with its progress record.

## Still open

- Backups of release 0.3.0 have no marks. A shard of that release cannot load them, and the command says so.
- A whole `restore` creates new collections, and loads no marks.
- If the config service and the only shard of a dropped collection are both lost, a retry across that drop is applied
  (`known/lost_config_and_shard_forget_marks.py`). No remaining node knows the session, so only a further copy of the marks at each drop could help.

## Test

`tests/regressions/operations/restore_shard_applies_retry_again.py`, also with `--moved` and `--rolled`.
