# One set of memory budgets for each node

## Problem

Release 0.3.0 had a separate limit for each path that had once exhausted a node, and each new path forgot one. Testers took members and routers to gigabytes with
plain sorts, bulk writes, transactions and change streams; see the files in `bugs/` that link to this one.

## Design

`runtime/memory_budget.h` lists every budget of a node in one enumeration. A path takes a `MemoryCharge` for an estimate before it reads or builds, and then resizes it to
the actual size. This replaces three `LoadBudget`s with their polled weak pointers, and the counters of large requests, transactions and running queries.

| Rule | Why |
|---|---|
| Waiters are admitted in order, and one that exceeds the limit is admitted alone | Nothing starves, and no valid request is too large |
| A request that holds a charge never waits for that budget or an earlier one. The budget checks this by the request's identifier. | Admitted work finishes, and no wait is circular |
| A waiter holds no data: a scan discards its first entries and its snapshot, a search its watch, and a load its pins | See the first two wrong guesses |
| `Store::get`, which replication and commits use, takes no charge | A reserve that cannot run out. Their concurrency is bounded by the log. |
| Unsent replies are counted by caller. Above their limit, only callers with a backlog wait, and one that reads nothing for 3 s is disconnected. | A paused router must not stop the others, or hold memory for ever |
| After 3 s without any release, the first waiter is admitted beyond the limit | A holder can wait for a lock whose owner waits for memory |

A router has one budget, `max_running_query_bytes`, because a sort's size is unknown in advance. So a query must wait while it holds memory. `QueryMemory` gives the first four such
waiters higher limits than all others, and the first none, so one always finishes.

## Options that lost

| Option | Assessment |
|---|---|
| One queue for a member | A cache miss would wait behind 600 sorts, and reads behind writes that wait for the log |
| Background jobs charge as they go, and end their batch when the budget is full | It needs atomic counters and polling, and 600 batches of one large document are still too many |
| A reply keeps its charge until it is sent, as before | One paused router then holds every budget. The old escape forgot those charges after 3 s, which gave up the bound. |
| A router's query waits after its fetch | It would wait with up to 16 MiB that it was about to send |
| A charge for a single key's miss | The `MissLimit` sheds by the length of that queue, and must see all of it |

## Measurements

`limits/concurrent_requests_stay_within_memory.py` sends 500 requests of each of 23 kinds, with a `cache_bytes` of 64 MiB and so a bound of 322 MiB. Release 0.3.0 failed 9 of its 11 cases, most by
exceeding 966 MiB. Outside transactions, the primary now peaked at 272 MiB, with updates that each built 4 MB.

## Wrong guesses

- Loads first waited with their keys pinned. A pin keeps whatever another request loads for its key, so 500 reads of 32 documents of 400 KB held the whole collection: 504 MiB. Without pins, 141.
- Searches first waited with their watch, which keeps every document that others write: 364 MiB. Without, 146. The later batches of a search for one document still wait with it, because they must see every change.
- Large updates first took no charge, since only one runs at a time. They then overtook a `findAndModify` in the budget's queue 53 times, where a test allows 32.
  They then shared that queue, and released their lock while they waited in it. After a pause of their router, all 60 writers stayed there, and a small write waited for 44 of them. They now have their own budget, and wait for it with the lock.
- On a router, only queries above 1 MiB first had a rank. 500 smaller ones then filled the budget and all waited: 4 finished in 4 s, and 500 after the change.

## Costs

- With the smallest shares, a member runs 6 long scans, 6 slow writes or 3 slow `findAndModify` commands at once; it has 4 threads for each kind.
- With the smallest shares, 32 short scans that wait for the disk also delay those of cached data.
- A scan that finds its budget full reads its first 128 entries twice.
- A transaction's read of many keys returns 256 KiB per request, instead of 4 MiB.
- A shard now honours `max_bytes` for stages. Routers of earlier releases divide it among their shards, so their groups get smaller batches during an upgrade.

## Not covered

- Open transactions that fill their 96 MiB also hold the documents that they replace: a primary with a bound of 322 MiB reached 347. Their commits, which copy the writes into fragments, are not charged
  or measured. Releasing the old documents would make each commit read them again. `concurrent_requests_stay_within_memory.py updates transaction --strict` shows it.
- The estimates are not maxima. A projection can build 16 MiB under a charge of 4, and a load of many keys 128 KiB each under 32. The excess is charged afterwards, and delays the next request.
- The load of one document of up to 128 KiB, and a write's reference to a cached document, have no charge.
- A router's client buffers and idle cursors keep their own accounts, because they are reclaimed from the largest holder and never waited for.
- A stream of another collection still makes the member read a large write's fragments, one stream at a time. The entry that consumes them does not name its collections.

## Still open: concurrent large updates

In a run of all tests on commit 69fda31c, `concurrent_requests_stay_within_memory.py updates` took a primary to 330 MiB in `big_updates`, against the bound of 322. Earlier runs had peaked at 272 MiB.
The cause is not known. The case keeps its limit, and is listed as open.
