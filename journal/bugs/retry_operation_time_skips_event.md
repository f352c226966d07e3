# A stream from a retry's `operationTime` omitted the write

**Found by** a tester of streams (a model).

**Symptom:** After a lost reply, the stream began after the write.

**Cause:** A reply from a retry record had the shard's applied time.

**Fix:** From cluster version 0.4, the session's mark has the time of the last entry that recorded a result, and the retry reports that. An earlier release would keep the unknown field under the session's next number.

**Cost:** Nine bytes in each write's mark.

**Tests:** `tests/regressions/streams/retry_operation_time_skips_event.py`.
