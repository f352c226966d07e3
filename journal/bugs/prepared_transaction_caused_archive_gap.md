# One prepared transaction left a gap in a healthy shard's archive

Found by a tester of backups (a model). While a coordinator was down, its participant logged more than `log_window_bytes`. The archiver then logged `archive_gap`,
and no earlier backup rolled forward.

## Cause

Every reply ended before the oldest prepared transaction, and the log's trimming ignored that.

## Fix

The archiver reads on, and holds the frames back on its own disk until the decision. `../archive_spool.md` has the design and its limits.

## Cost

Temporary space on the archive's disk for the changes of the stall, which are written twice. The archive's complete time still waits for the decision.

## Test

`tests/regressions/backup/prepared_transaction_causes_archive_gap.py` fails without the fix. `stalled_transaction_in_roll_forward.py` compares the contents.
