# A paused router generated ObjectIds with its old time

**Found by** a developer who read the [fix for `$currentDate`](paused_host_stamps_expire_early.md) (a model).

**Symptom:** After a router was paused with its clocks for 10 s, the `_id`s of all 20 upserts in the next 2 s were 10 s old. They were unique.

**Cause:** The router used its agreed time, which follows a step only after two rounds of readings, 5 s apart.

**Fix:** Once other nodes' messages have shown that the agreed time is behind, the `_id` takes its seconds from the hybrid clock. A command that the
router reads before any such message still gets the old time, like every `_id` of a MongoDB server on that host. The check that shards make for
`$$NOW` would exclude that, but was not used: inserts and upserts would then fail whenever no second clock confirms the time.

**Test:** `tests/regressions/expiry/paused_router_generates_old_ids.py`.
