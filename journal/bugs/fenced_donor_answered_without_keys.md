# A fenced former owner answered with old counts and view definitions

**Found by:** A tester of routing (a model).

**Symptom:** A move committed while its donor was cut off from the config service. Through a router with the former map, `collStats` missed
acknowledged inserts, and a view kept its former pipeline after `collMod`, for as long as the partition lasted.

**Cause:** A fence held only the requests that name one of its keys. Those for sizes, for a view's options, and for the confirmation of a
shard key name none.

**Fix:** `check_request` decides for every request without keys. One for all owned keys waits for any fence. One for the metadata waits if
the fence covers every owned key, because only owners are told of a change. Holding those at any fence lost: each insert of a transaction
begins with such a check, and would wait for the move of an unrelated range.

**Cost:** Sizes and counts wait for a fence, as the scan of the whole collection does.

**Tests:** `tests/regressions/routing/fenced_donor_answers_for_moved_range.py`, and
`MigrationTest.FenceHoldsRequestsWithoutKeysThatTheMoveCanOutdate`.
