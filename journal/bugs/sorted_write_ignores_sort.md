# A sorted `findAndModify` across shards modified a document that was not first

**Found by** a tester of the promises (a model).

**Symptom:** Eight clients raise the load of the courier with the lowest one. On two shards, two thirds of the calls modified a courier whose load was not the lowest.

**Cause:** The router looks up each shard's first match, and then writes the best by its key. That write checked the filter again, but not the sort key.

**Fix:** Each shard also reports a lower bound of its second match. The write carries the lowest sort key of all other matches, and is void if its document now
sorts after that. A void write waits in the queue that already orders writes which lose a document to one another, so each turn completes one.

**Rejected:** Voiding the write on any change of the sort key. A document that stays first while other clients update it by key would then never be written.

**Limit:** The look-up is no snapshot. If writes by key keep moving the first match behind the second within one round trip, the command applies nothing and fails with
code 262. Preventing that needs locks across shards.

**Test:** `tests/cluster/sorted_writes.test.js`.
