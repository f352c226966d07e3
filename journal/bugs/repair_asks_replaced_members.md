# A store that did not open was never repaired after its peers were replaced

**Found by** a tester of replication (a model). The member stayed `damaged` beside two healthy successors.

**Cause.** The membership is in the store, so the repair asked only the members of its settings, which were gone.

**Fix.** A starting member still refuses heartbeats and votes, but notes the primary and the candidate's membership that they name, and asks those too.

**Test.** `tests/regressions/replication/repair_asks_only_replaced_members.py`.
