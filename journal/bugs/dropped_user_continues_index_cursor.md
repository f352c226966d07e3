# A dropped user kept reading through an index cursor

**Found by:** A tester of the other reports' leads (a model).

**Symptom:** On a router that was cut off from the config service, the cursor returned 40 MB after `dropUser`.

**Cause:** The user was checked with the ownership, which a read of a held snapshot skips.

**Fix:** `RequestGate`, which every read and write of a router passes, checks `users_version`. The ownership check still does too, because a write can wait
after the gate. It costs one comparison per request.

**Tests:** `tests/regressions/leads/dropped_user_continues_index_cursor.py`.
