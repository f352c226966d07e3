# Consumers of a work queue starved

**Found by:** A tester of the clients (a model).

**Symptom:** With 200 consumers, a sorted `findAndModify` failed with code 262.

**Cause:** All consumers located the same document, one won, and the others backed off and competed with new commands again. Without an
index for the sort, a shard also began its search again whenever the one match that it had kept was taken.

**First fix:** A router queues the losers by collection, filter fields and sort. A predecessor's completion renews their deadlines. Queueing
only the losers left the longest command at 12 to 18 s, so new commands also queue while the first of the queue has lost in its turn:
3.8 and 4.6 s, on a busy host. After one restart, a shard's search keeps its 1,024 best matches. Contending claims run one at a time.

**Across routers:** Another tester gave each of 40 consumers its own router, and they starved again: the first of each queue competed with all the others.

| Option | Verdict |
|---|---|
| Count each loss as progress, without a back-off | A distant router loses every race, and then waits without end |
| Let the loser take its shard's next match | Wrong order if another shard has a better one. With that bound, half of the attempts still fail. |
| Reserve each shard's candidate for the oldest write | The reservations that it does not use block the next write |
| Keep the queue on one shard | Built. It replaces the routers' queues. |

The first shard that a write searches grants one lease for each queue, to the oldest ticket. Once the holder has lost in its turn, look-ups report the
queue as contended, and the others take a ticket instead of writing. The queue is in memory, and only orders attempts. The lease of a dead router
expires after 2 s, or after four of its attempts.

**Cost:** A loser makes two more calls, and a new command under contention makes one search in vain. Shards of 69cc460 keep no queue.

**Test:** `tests/regressions/clients/work_queue_starves.py` and `work_queue_starves_across_routers.py`; `ConflictQueuesTest`; the consumers in
`tests/limits/invalidated_searches.test.js`.
