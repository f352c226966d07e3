# A retry and its still running original ended each other's searches

**Found by** a tester of clients and queries (a model).

**Symptom:** A connection broke without the router's noticing, during an `updateOne` without the shard key that searches for 1.4 s. The driver's retry took 11.6 s, or
failed with code 262.

**Cause:** A higher attempt ends a lower one's search, and each loser took a higher number within milliseconds.

**Fix:** A statement that meets a higher attempt for the second time only looks for its record for 0.5 s, the third time for 4 s, and then for 32 s. The first time it
continues at once, because that attempt is usually of a router that has failed. The retry now took 2.6 to 3.1 s in three runs.

**Cost:** If the other run dies during such a wait, the statement waits out the rest.

**Test:** `tests/regressions/clients/retry_and_original_cancel_each_other.py`.
