# The archiver's metrics needed no token

**Found by** a tester of the other reports' leads (a model).

**Symptom:** Its `/metrics` answered 200 without credentials.

**Cause:** The check was part of the nodes' handler.

**Fix:** Both handlers call `check_token`.

**Tests:** `tests/regressions/leads/access_control_gaps.py archiver`.
