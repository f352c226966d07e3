# Consumers of a work queue starved

**Found by:** A tester of the clients (a model).

**Symptom:** With 200 consumers, a sorted `findAndModify` failed with code 262.

**Cause:** All consumers located the same document, one won, and the others backed off and competed with new commands again. Without an
index for the sort, a shard also began its search again whenever the one match that it had kept was taken.

**Fix:** A router queues the losers by collection, filter fields and sort. A predecessor's completion renews their deadlines. Queueing
only the losers left the longest command at 12 to 18 s, so new commands also queue while the first of the queue has lost in its turn:
3.8 and 4.6 s, on a busy host. After one restart, a shard's search keeps its 1,024 best matches. Contending claims run one at a time.

**Test:** `tests/regressions/clients/work_queue_starves.py`; the consumers in `tests/limits/invalidated_searches.test.js`.
