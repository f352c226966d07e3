# Rebuilding a follower while it pulls

## Problem

A 67 GB shard takes minutes to copy, and a 1 GiB log holds about that long at peak. A follower that first copies and then
pulls may never catch up.

## Options

| Option | Assessment |
|---|---|
| Pin the primary's log for the whole copy | Not built. A slow or dead follower fills the primary's disk. The log is pinned only until 0.9 s after the checkpoint exists. |
| Reset the follower's one log to the checkpoint | Not built. If the primary then dies, this member has given up the log with which it could have won, and cannot campaign without its state. |
| **A second log, swapped in after the store's atomic install** | Chosen. Its entries are unacknowledged until then, so a crash may simply delete it, and no manifest is needed. |

To resume after a crash, a progress file would have tied the copy to one checkpoint, whose entries a short log has trimmed
by the time the member is back. Instead each attempt takes a new checkpoint and sends the checksum of every chunk that it
already has. RocksDB's files are immutable, so those that compaction has not replaced are not transferred again.

## Measurements

`benchmarks/rebuild.js`: 500,000 documents of 2 KB (629 MB compressed), 12,500 operations/s, an 8 MiB log that held 1.3 s
of writes, on a 32-core host with a load average near 60.

| Case | Result |
|---|---|
| Throttled to 50 MiB/s, killed three times | Rebuilt in 14.7 s; the last attempt transferred 252 of 629 MB; all three digests equal |
| Empty disk to follower, unthrottled, 3 runs | 179 MB/s (175-214) of checkpoint bytes, including the checkpoint's creation and install |

With 50,000 documents the last attempt transferred 65 of 65 MB: nothing was reused. The likely cause, not confirmed, is
that a small store under a tiny log window is flushed and compacted entirely between two attempts.

On a quiet host the unthrottled rebuild took 1.06 s, which is 591 MB/s (567-595), with the same copy code. The figure above
measured the host's load.
