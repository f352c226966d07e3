# A large write behind a fence delays other large writes to its shard

**Found by** a tester of the clients (a model). **Open.**

**Symptom:** A range stays fenced while the config service is paused, and three clients write 5 MiB to it. A write of 5 MiB to another collection of that
shard then fails with code 462. Small writes are served.

**Cause:** A router sends one large statement at a time to each shard, to bound memory. The statement keeps that permit until it has a result, also while the shard queues or refuses it.

**Why it is open:** No fix was built. These were considered:

| Option | Objection |
|---|---|
| Release the permit after a failed attempt | Each attempt still holds it while it waits at the fence, so a few more fenced writers have the same effect |
| One permit for each collection or range | The memory bound then grows with their number |
| Let the shard refuse a fenced large write at once, and wait without the permit and the copy | Probably right, but each retry sends the document again, and every ordinary move would take that path |

**Test:** `tests/regressions/clients/fenced_large_write_blocks_others.py`.
