# Two roles lacked their statistics stages

**Found by** a tester of access control and extreme input (a model).

**Symptom:** `clusterAdmin` got code 13 for `$shardedDataDistribution`, and `dbAdmin` for `$collStats`.

**Cause:** `aggregate` required `read` for every first stage but `$currentOp`.

**Fix:** The first stage selects the privilege. A pipeline that reads a collection, and every `explain`, still requires
`read`.

**Tests:** `tests/regressions/limits/role_lacks_listed_stages.py`.
