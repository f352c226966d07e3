# A write without the shard key waited behind writes to other documents

**Found by** a tester of the clients (a model).

**Symptom:** While one hub's consumers kept losing their documents to deletes by key, the only consumer of another hub
waited up to 14 s, or failed with code 262. This was a regression of [the shards' queues](work_queue_starvation.md).

**Cause:** Statements shared a queue whenever their filters had the same fields, and none could write without the lease
while its holder kept losing.

**Fix:** The values of a filter's equalities are part of the queue's identifier. Statements that still share a queue
write without the lease once their best match has stayed the same for as long as a lease lasts, since the holder would
have taken it by then. The longest claim then took 0.26 s with equalities and 2.4 s with bounds, on a busy host.

**Tests:** `tests/regressions/clients/contended_queue_blocks_other_documents.py`, with and without `ranges`.

A tester of this fix (a model) then starved consumers whose different values all matched an array: 113 claims failed with code 262. A statement
whose match has an array in a field of its filter now waits in a queue without the values, and every statement yields to that queue
(`tests/regressions/clients/queue_with_distinct_equalities_starves.py`).

Filters with both an array field and different values of another field share that queue too, like those with bounds. A third tester
measured waits of 2.6 to 6.4 s. No identifier can tell which filters overlap, so a look-up now returns the holder's filter. A statement whose match
that filter does not select, which one read by key shows, writes without the lease (the `arrays` case).
