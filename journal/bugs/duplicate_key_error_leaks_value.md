# A duplicate key error showed a value to `dbAdmin`

**Found by** a tester of the other reports' leads (a model).

**Symptom:** A failed unique index build quoted the stored key.

**Cause:** No error was checked against the user's privileges.

**Fix:** The router removes the key from any command's duplicate key error unless the user may read the database.

**Tests:** `tests/regressions/leads/access_control_gaps.py db_admin`.
