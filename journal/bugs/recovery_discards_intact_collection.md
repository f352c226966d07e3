# recover-config --discard dropped an intact collection

**Found by:** A tester who followed other testers' leads (a model).

**Symptom:** The option that the command's error advised dropped all 1,000 documents of a collection on the surviving shard.

**Cause:** It dropped every incarnation of the name, and a shard without ranges keeps the name from before a rename.

**Fix:** It drops only an incarnation whose ranges have a gap or overlap. One that only discarded shards owned needs no option.

**Test:** `tests/regressions/leads/discard_drops_live_collection.py`,
`RecoveryPlanTest.DiscardKeepsAnIntactCollectionOfTheSameName`.
