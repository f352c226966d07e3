# One of two concurrent changes of a view was lost

**Found by:** A tester of routing (a model).

**Symptom:** One `collMod` set `viewOn` and another `pipeline`. Both succeeded, and in about 80 of 100 rounds the view had only one change.

**Cause:** The router completed the options from its own earlier read, and the config service replaced both.

**Fix:** The request names the `index_version` that the router read, and the router reads again after a refusal. A change of an index does
the same, because its reply states the former values. Sending only the given option lost: the router checks the complete definition, and
a config primary of release 0.3.0 would store half of one. Such a primary ignores the new field, so the race ends with its upgrade.

**Test:** `tests/regressions/routing/concurrent_view_changes_lose_one.py`.
