# A loss leaves parts of transactions, and duplicates, without naming them (open)

Found by reading the manual, which admits both (a model). No fix has been attempted.

## Cause

A shard that gives up entries, or loads a backup, returns to an earlier time alone. The other shards keep their halves of later transactions, and the unique values that they
have taken since. Undoing those would give up further acknowledged writes, and all that depend on them.

## Design of a fix

- **Transactions.** The other shards' logs have every surviving half, with its `transaction_id` and document keys, but do not say who else took part. A list of all their
  transactions since the loss would be mostly false. `CommitMarker` must name the participants, from `ClusterVersion::release_0_4`. Both commands can then read the other
  shards' changes from the last surviving entry's time, or the backup's, and print those whose marker names the shard. Where a log is too short, they must say so.
- **Duplicates.** The rebuild already finds them, logs `global_index_duplicate`, and `verifyGlobalIndex` lists them. `accept-loss` must wait for that rebuild, and print the list.

## Test

`tests/regressions/known/loss_leaves_unreported_transaction_part.py`, also with `--restore`, and `accept_loss_leaves_unreported_duplicate.py`.
