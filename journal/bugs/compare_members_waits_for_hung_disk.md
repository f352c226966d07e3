# `compare-members` waited for a hung disk

**Found by** a tester of the operator's tools (a model).

**Symptom:** With one follower's disk hung, the command printed nothing and did not end.

**Cause:** The member answered the first question about its status, so the command waited 6 hours for its digest. A
member that was paused after that question had the same effect.

**Fix:** The command asks for the status every second, and reports a member that has been stalled or unreachable for 30
s.

**Tests:** `tests/regressions/operations/compare_members_waits_for_hung_disk.py`.
