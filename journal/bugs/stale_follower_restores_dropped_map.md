# A lagging config follower restored a dropped collection's map

**Found by:** A tester of routing (a model).

**Symptom:** After an older collection was renamed over a newer one, 45 cursors and `updateMany` commands of one run failed with
175 while ranges moved.

**Cause:** A router took any follower's table with a higher incarnation for a later state of the name. The dropped target has the
higher one.

**Fix:** A reply carries the time of the member's last catalog change, and a follower replaces a table by another incarnation only
if that time is later. Letting only the primary replace tables was rejected: routers could then not follow a drop and a creation
while the config service has no primary.

**Test:** `tests/regressions/routing/stale_follower_restores_dropped_map.py`,
`RoutingCacheTest.LaggingFollowerDoesNotRestoreTheTargetOfARename`.
