# The cost of a change stream and of the archive

## Problem

A stream on the cluster and the archiver together added a median of 8% (-1% to 19%) to the servers' CPU time per operation of the
main job. The budget is 3%.

## Changes

The gain of each of these was not recorded separately.

| Cause | Change |
|---|---|
| Every poll made each idle log commit an empty entry | A primary reserves the ticks after its last entry, which its successors skip, and declares them complete without an entry (ca15dbd) |
| Every 64 events passed through the compute pool, even without a pipeline | Events are built in the reply's buffer (ca15dbd) |
| The archiver's one poll a second read more than the log's cache holds | It polls a busy set in small pieces (b38fe89) |
| Cache misses on old log entries | Prefetch (2c2d9c7) |
| Each poll suspended the ticks of a primary and a router, about 400 more wake-ups a second | A short burst of bulk work keeps the ticks (335723d) |
