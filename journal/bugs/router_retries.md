# Retries and errors in the router

## Problem

A client must be able to tell "not applied" from "may have been applied", and must not see a shard's
elections or migrations. Each kind of request needs the same loop: target, send, classify, refresh or wait.

## Decision

- Every request to a shard is safe to repeat: a write without a `txnNumber` gets one from a pool of
  sessions. So one class, `Dispatcher`, retries reads, writes, scans and look-ups alike.
- Doubt is kept per statement, not per command. A later answer from the retry record clears it; a later
  refusal does not. `NoWritesPerformed` is derived from it.
- `request_timeout_ms` bounds the time without progress. A bound on the whole command would fail every
  long scan and large batch.
- All internal codes become 262, which drivers retry without marking the router as down.
- At `maxTimeMS`, a request that had been stalled for 100 ms gets 262 and any other gets 50. With 50
  alone, an election would give a non-retryable error to every client that sets a deadline.

## Wrong first attempts

| Attempt | Fault | Found by | Now |
|---|---|---|---|
| An update on a missing collection answers `n: 0` | The first attempt, through another router, may have been applied before the drop | Reasoning | The config service checks and logs the session's mark |
| An `afterClusterTime` beyond the router's wall clock is refused with 209 | One node's clock jump made the cluster's own times final errors | The simulator | The router asks every primary for its time, then fails with 262 |
| A document with an array in the shard key is refused by the router | A stale router judged it by a dropped collection's key, and no shard checked | Review | The table is revalidated first |
| A generated `_id` always holds the time | A retry through another router gets another `_id`, and so another shard | Reasoning | A retryable insert derives it from the session; an upsert keeps the time, because its look-up finds the record anywhere |
| The shutdown error of `hello` has no label | A write that was opening a connection failed without a retry | A rolling restart | It has `RetryableWriteError` |
| Only a missing or invalid shard key field revalidates the table | A key that was too long under a dropped collection's shard key was refused too | The generator of extreme commands | Every error that depends on the shard key revalidates |
| At the deadline, the error names the last attempt's failure | The deadline often ends that attempt, so the message said "timeout" and hid a cause such as an emptied set | A test that failed 1 time in 8 on a loaded host | It also names the failure before |
