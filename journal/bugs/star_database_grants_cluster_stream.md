# A role on the database `*` opened a stream of the cluster

**Found by** a tester of the other reports' leads (a model).

**Symptom:** A user with `read` on `admin` and on `*` received other databases' documents.

**Cause:** The check named the database `*`, which is a legal name.

**Fix:** It names `all_databases`, which only a global role satisfies.

**Tests:** `tests/regressions/leads/access_control_gaps.py star`.
