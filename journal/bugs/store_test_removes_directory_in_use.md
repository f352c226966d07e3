# A store test removed a directory that was in use

**Found by** a run of the sanitized unit tests, and traced by a developer (a model).

**Symptom:** `RocksDbStoreTest.MatchesModelAcrossRestarts` passed its checks and then failed to remove its directory.

**Cause:** The fixture removed the directory before it destroyed the runtime. A write-back is a detached job, which
outlives its `Store` and creates files meanwhile. The fault is in the test: a node removes no directory at its exit.

**Fix:** A base class of the fixture removes the directory, after the runtime has joined its threads. No check changed.

**Tests:** A temporary test that ends after ten steps of the same workload failed in 53 of 1,200 runs before the change,
and in none of 1,200 after it.
