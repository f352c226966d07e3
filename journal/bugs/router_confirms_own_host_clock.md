# A router and the config member on its host confirmed each other's clock

**Found by** a tester of the core (a model).

**Symptom:** A host with a wrong clock started first, or its router reached no other config member for 13 s. With a
clock 30 days ahead, cluster time moved there for good, and `roll-forward --before` a UTC time omitted every later
write. With one that was two days behind, TTL deleted fresh documents.

**Cause:** A router left its own reading out only if two config members answered. See
[router_shares_wrong_clock.md](router_shares_wrong_clock.md).

**Fix:** A router never counts its own clock. The cost: while it reaches one config member only, it cannot confirm or
verify its time, so `$$NOW` then depends on the shard's confirmed clock.

**Tests:** `one_host_advances_cluster_time.py`, also with `--pause`, and `first_started_host_stamps_expire_early.py` in
`tests/regressions/expiry`.
