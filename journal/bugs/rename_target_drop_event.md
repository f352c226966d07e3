# A rename with `dropTarget` had a `drop` event

**Found by** a tester who followed earlier leads (a model).

**Symptom:** The target's stream got `drop` and `invalidate`, where MongoDB's gets `rename` and `invalidate`. Wider streams got an
extra `drop`.

**Cause:** The rename drops its target with an ordinary drop.

**Fix:** The target's record and its change carry a flag, and routers omit that change. It stays in the log and the archive with
its ordinal, so no token changes. Entries of 69cc460 have no flag and keep their events. A stream that resumes at such a `drop`,
which an old router returned, still gets `invalidate`.

**Tests:** `tests/regressions/leads/unlisted_reply_differences.py rename`,
`tests/regressions/streams/rename_target_token_of_old_router.py`.
