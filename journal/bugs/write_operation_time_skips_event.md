# A stream from a write's `operationTime` omitted that write

**Found by** a tester of clients and drivers (a model).

**Symptom:** Beside other writers, 11 to 16 of 30 such streams began after the write.

**Cause:** The reply had the shard's applied time, which includes later writes of the same group commit.

**Fix:** If a request's last step appended an entry, the reply has that entry's time. [A retry](retry_operation_time_skips_event.md)
was fixed later.

**Tests:** `tests/regressions/clients/write_operation_time_skips_event.py`.
