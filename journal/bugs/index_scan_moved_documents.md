# An index scan missed and repeated documents that matched throughout

**Found by** a tester of clients and queries (a model).

**Symptom:** Between two batches, one unread document got a lower `rank` and one read document a higher one. The first was
missing, and the second was returned twice.

**Cause:** A scan's only state was its last index entry, and each batch read the current index.

**First fix:** A position also names the log entry at which its batch was read. The next batch reads the index entries that clients'
updates changed since from the log. A visited document that is now ahead is listed in the position and skipped. An unvisited
one that is now behind is visited first. Testers showed five silent omissions that this left: a sort by the index, a migration, and each of
three bounds, beyond which the scan went on.

**Second fix:** The member keeps the first batch's snapshot, and the router sends later batches to that member, whatever its role and
wherever the range is. That needs no old versions in the log and no hand-over, and covers all five. The log is now the fallback for a lost
snapshot. If keys have moved, the router first collects the entry changes of every shard whose version has risen, so a range that
passed through other shards is covered too. Every bound ends the scan with code 175. A scan advances to a new snapshot through the log
every 5 s and keeps its old one if that fails, so the log that a failover needs stays short.

The first version of that collection partitioned the keys after it had read the logs. The routing table changes in place, so a move during
an election's wait was missed: under updates, moves and a crash every 4 s, 6 of 41 unsorted scans were wrong. With the partition taken first,
`tests/regressions/clients/index_scan_load.py 120` had 80 right scans, none wrong, and 9 of 37 sorted ones failed with code 175. No deterministic test has this race.

These designs were rejected by reasoning, and not built. A set of returned keys on the router grows with the result, finds no
missed document and cannot serve stages that run on shards. Old versions in the log would let a sorted scan survive a crash too, but
cost every indexed update a whole document. A scan in key order among the index's candidates reads the whole index range for every batch, and
gives no sort order. Returning a moved document late would trade an omission for a wrong order.

**Cost** (not measured): a scan of several batches ends with one more message for each shard. Its snapshots take up to half of `cache_bytes`
from the value cache, and delay the reclamation of disk space. Later batches no longer read the log or confirm the primary. A scan whose member hangs
waits 2 s for it, or 6 s if its keys have moved. A scan that has lost its snapshot fails if a shard that took part in a move since has been removed.
A router of 69cc460 gets only the first fix.

A tester (a model) found that a router's clean stop left its snapshots on the members. It now releases them first
(`tests/regressions/clients/stopped_router_keeps_snapshot.py`). After a crash they last until their timeout or a full disk.

`updateMany` and `deleteMany` needed no change: they use an index only if one batch finds every match, and otherwise go in key order.

**Tests:** `tests/regressions/clients/index_scan_misses_changed_document.py`, `index_scan_misses_moved_document.py` and
`index_scan_exceeds_change_limits.py`; `tests/cluster/index_scans.test.js`; `ScanSnapshotTest`.
