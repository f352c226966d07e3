# A dropped user kept working through a cut-off or paused router

**Found by** a tester of clients and drivers (a model).

**Symptom:** A router that could not reach a healthy config service let the user log in 8 s after `dropUser`. A paused
router authorized its first request from the old cache.

**Cause:** The router took its own partition for an outage, in which it keeps the known users, and never checked when it
had last polled.

**Fix:** A load without an answer asks a further shard every 250 ms, and any member forwards the request to the config
service. A member of the previous release answers that it does not serve the method. After a missed poll, a stored
user's command first waits up to a second for a load. The poll interval fell from 2 s to 1.5 s. Refusing users whenever
the cache is old would have stopped requests in an outage. A partition that also separates all shards from the config
service remains an outage, and a pause that also stops the monotonic clock is not noticed.

**Tests:** `tests/regressions/clients/dropped_user_survives_partition.py`.
