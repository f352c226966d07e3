# A lost region's voters returned and were never retired

**Found by** a tester of replication (a model).

**Symptom:** After a promotion that needed `recover-config`, the former voters elected a primary and stayed ready beside the promoted set.

**Cause:** A retirement needed a record in the catalog. `force-members` had failed before it logged one, and the recovery would have forgotten it.

**Fix:** A member states its set and its membership's version. It is retired if `force-members` has since rebuilt that set without it, or if a recovery has replaced that config service.
A joining member replays old memberships, so it states only one that lists it, and ignores the answer while it follows a current member.

**Tests:** `tests/regressions/replication/lost_region_returns_unretired.py`, also with `config`.
