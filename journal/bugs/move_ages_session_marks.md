# A move made retry records expire early

**Found by:** Reading the code (a model). It was shown only on simulated time, because the retention of 30 minutes is no setting.

**Symptom:** After one move, a record expired before its 30 minutes and the margin of one minute had passed. By reading, two moves can
exceed that margin, so a retry gets 217 early.

**Cause:** Each shard's logged time advances once a minute, at its own moment. A move carried a mark's age in the donor's steps, so
it could add up to a minute.

**Fix:** The recipient subtracts one step. A shard that already has the mark keeps its own time, so marks still expire.

**Test:** `SessionsTest.MoveDoesNotAgeRecords`.
