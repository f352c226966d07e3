# A half-done collMod undid a later one in a mixed config service

**Found by:** Reading the two-round change of a TTL index (a model).

**Symptom:** The client gave up a `collMod` to 60 s, and a primary of commit 69cc460 confirmed 7,200 s. The next upgraded primary set
60 s, and 100 of 100 documents were deleted.

**Cause:** The older primary ends the operation after its first round, and keeps `pending_metadata`, which it does not know. The
upgraded one applied it when it resumed the suspended index.

**Fix:** `pending_metadata` counts only while its own operation runs. A command whose change was abandoned fails with 175.
`IndexPlansTest.DropIsCompletedAfterAnEarlierReleaseEndedItsFirstRound` required the late effect, and now requires its absence.

**Test:** `tests/regressions/upgrade/abandoned_expiry_change_returns.py`.
