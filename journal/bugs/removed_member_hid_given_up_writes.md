# A replaced member was told to delete the only copy of writes

**Found by** a tester of other reports' leads (a model).

**Symptom:** A member returned with 100 acknowledged documents that a recovery had given up. It had been replaced, saved nothing, and logged "delete its data".

**Cause:** Only a session with the primary looked for such entries, and a removed member has none.

**Fix:** A removed member asks the set's primary for its recoveries, saves the entries, and then says whether to keep its data. The membership that tells it of its removal
is not enough, because the config service's list has no recoveries.

**Tests:** `tests/regressions/leads/retired_member_hides_given_up_writes.py`, also with `--forced`.
