# A commit failed after a concurrent read, or after the drop of another user

**Found by** a tester of clients and connectors (a model).

**Symptom:** Both commits failed with code 251.

**Cause:** A read's reply, whose recovery token had no coordinator, overwrote that of a later write. And the coordinator aborted on any stale `users_version`.

**Fix:** Only the first statement's reply has a token without a coordinator. Omitting that one too would make a read-only transaction fail for good with its router, so a first read that runs
beside the first write can still abort. The coordinator refuses a stale commit without aborting, and the router authorizes it again. A router of 0.3.0 would not, so its commits abort as before.

**Tests:** `tests/regressions/clients/commit_aborts_after_concurrent_statements.py`, `tests/regressions/clients/dropping_another_user_aborts_commit.py`.
