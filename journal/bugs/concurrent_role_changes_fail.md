# Concurrent changes of one user failed

**Found by** a tester of clients and drivers (a model).

**Symptom:** About half of 32 revocations from four threads failed with code 117.

**Cause:** A command loaded the user, and stored it by compare-and-set, once.

**Fix:** It repeats both after a conflict, until its deadline.

**Tests:** `tests/regressions/clients/concurrent_role_changes_fail.py`.
