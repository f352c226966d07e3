# A follower whose clocks had stopped served stale reads

**Found by:** A tester of the known issues (a model).

**Symptom:** After a pause of 3.5 s with its clocks, a follower served reads that were 2.7 to 3.1 s stale, under a bound of 2 s.

**Cause:** Only the hybrid time of requests revealed such a pause, and it has a resolution of one second.

**Fix:** Requests carry the router's time in milliseconds. The follower records the wall time of each lag sample, and asks the
primary if the router's time is more than the bound later. Cost: behind a router whose clock leads, a follower asks its primary
earlier by that lead, and refuses earlier without one.

**Test:** `tests/regressions/known/frozen_follower_serves_stale_read.py`.
