# The status page made its node refuse a recovered config service

**Found by** a tester of replication (a model).

**Symptom:** A spare whose page had been opened did not register after `recover-config`, and a member adopted no settings.

**Cause:** The page made the node's shared client expect the config service's identifier.

**Fix:** The page compares the identifier itself, and accepts another once that lists shards. A client of its own would have doubled the open polls, and kept the page on the lost set.

**Tests:** `tests/regressions/replication/status_page_pins_lost_config_service.py`.
