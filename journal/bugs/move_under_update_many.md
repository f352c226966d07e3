# A move never ended while updateMany rewrote its range

**Found by:** A tester of routing (a model).

**Symptom:** Each attempt copied the range, fenced it and was aborted after a second.

**Cause:** The donor proposed the abort one `fence_decision_delay` after the fence, although the recipient was applying the backlog.

**Fix:** After the fence, the donor sends chunks of at most 256 KiB, and each restarts that delay. After 5 s of such work, half of the
default request timeout, the move fails with code 146 and is not repeated. So requests to the range can wait about 5 s instead of 1 s.
Throttling the writers before the fence would shorten that wait, and was not tried.

**Test:** `tests/regressions/routing/move_never_ends_under_update_many.py`.
`MigrationTest.DonorRefusesBacklogThatTakesTooLongBehindFence` forces the refusal.
