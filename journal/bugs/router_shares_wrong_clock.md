# A router counted its host's wrong clock twice

**Found by:** A tester of the fix for [unconfirmed times](unconfirmed_clock_expires_documents.md) (a model).

**Symptom:** One host, two days behind, ran a router and a config member. `$$NOW` was two days old, and TTL deleted all 100
documents.

**Cause:** The router took the lower middle one of four readings, two of which were that host's. The shard saw the difference, but
accepted any time that the router had verified.

**Fix:** A router leaves its own reading out if two config members answered. A shard that has verified its own time refuses a
verified `$$NOW` that differs by more than the request can have been delayed. Cost: `$$NOW` is refused while a shard's hosts agree
on another time than the config service's.

**Test:** `tests/regressions/expiry/router_shares_wrong_clock.py`, `TimeCheckTest.VerifiedTimeOfTheRouterYieldsToThatOfTheShard`.
