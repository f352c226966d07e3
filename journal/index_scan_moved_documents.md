# An index scan missed and repeated documents that matched throughout

**Found by** a tester of clients and queries (a model).

**Symptom:** Between two batches, one unread document got a lower `rank` and one read document a higher one. The first was
missing, and the second was returned twice.

**Cause:** A scan's only state was its last index entry, and each batch read the current index.

**Fix:** A position also names the log entry at which its batch was read. The next batch takes a snapshot, and reads the index
entries that clients' updates changed between the two from the log. For each document with a changed entry behind the position, it
computes the entries before and after. A visited document that is now ahead is listed in the position and skipped. An unvisited
one that is now behind is visited first. Shards keep no state, so this holds on any member, and for `count` and `$group`, whose
documents no router sees. The fields are additive: a router of 69cc460 passes them on, and a member of it ignores them.

These designs were rejected by reasoning, and not built. A set of returned keys on the router grows with the result, finds no
missed document and cannot serve stages that run on shards. A snapshot for each cursor pins memtables for up to 30 minutes, and is
lost at each failover and change of follower. A ring of changes in memory costs every write, and covers seconds where the log
covers minutes. A scan in key order among the index's candidates reads the whole index range for every batch.

**Cost** (not measured): each batch after the first reads the log entries since the last, so the `getMore` of an idle cursor on a
busy shard takes longer, by at most half of the request's time. If the shard applies an entry meanwhile, that batch runs on the
scan pool.

**Still open:** If the index gives the sort order, a document that moves behind the position is omitted. Its new version would
violate the order, and neither the log nor the store has its old one; a fix needs old versions on every member. Updates on a donor
between the last batch and a migration are not in the recipient's log as updates; a fix would have the router ask the donor.
Beyond the bounds in `docs/queries.md`, the scan continues as before instead of failing, since MongoDB continues too. The search
of a single-document write is unchanged:
by reading, it already watches the documents that change behind its cursor.

**Tests:** `tests/regressions/clients/index_scan_misses_changed_document.py`; `tests/cluster/index_scans.test.js`, all five of
which fail on 69cc460. `tests/regressions/clients/index_scan_misses_moved_document.py` shows the first two open cases.
