# The archiver reads beyond a stalled transaction

## Problem

A participant's changes have their commit's time, which precedes their log entry. So every reader of changes stopped before the oldest prepared
transaction, while the log was trimmed as usual. See `bugs/prepared_transaction_caused_archive_gap.md`.

## Decision

The archiver's requests skip a transaction that is still prepared after the 100 ms for which every reader waits. The reply lists it, the next request
repeats the list, and the first reply after its commit has its changes as overdue ones. Until then the archiver puts its frames in unlinked files. It then
merges the overdue changes in, and appends ordinary frames. The archive's format, and every reader of it, is unchanged.

| Option | Why not |
|---|---|
| The log keeps everything from the prepare on | It is unbounded on the shard's disk. The log would also be trimmed at the decision, before the archiver has read it. |
| Frames with open transactions, which the roll-forward resolves | It survives a restart of the archiver. But release 0.3.0 would omit the overdue changes silently, and a reader that switches between two archivers' overlapping files must track what each has skipped. |

## Limits

Each of these is still a logged `archive_gap`, or an archive that ends early, and no wrong roll-forward:

- The archiver restarts, or a primary of release 0.3.0 takes over, after the log has been trimmed past the prepare.
- The shard is lost during the stall. Its archive ends before the prepare, because the transaction's writes are not in it.
- The stall outlasts `log_retention_ms` while other late commits expire. The shard can then no longer tell an abort from an expired record.

Change streams still wait before a prepared transaction, and lose their history as before. The second option would remove the first limit.
