# A late addShard request claimed a replica set

**Found by:** Reading the code (a model), and shown in the simulator.

**Symptom:** A request that arrived after its command registered nothing, but bound the set at its addresses to this config service
for good. No other cluster could add that set.

**Cause:** The claim preceded the check of the ticket.

**Fix:** Only a request whose ticket can still start the command claims an unregistered set.

**Test:** `TopologyScenario.RequestsOfAbandonedAdditionClaimNoShard`.
