# A map from before `shardCollection` needs the config service

**Found by** a tester of replication and routing (a model).

**Symptom:** With the config service down, a router whose map preceded `shardCollection` failed an insert with code 262.
The manual's list of such requests lacked this one.

**Cause:** A shard's refusal carries recent changes of ranges, but not a new shard key or the whole map that goes with
it.

**Decision:** A stated limit. The insert is refused before anything changes. Serving it would need every shard to keep the whole map.

**Tests:** `tests/regressions/routing/unlisted_waits_in_config_outage.py sharded`.
