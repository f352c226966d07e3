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

## At 16 GB

`benchmarks/large_data.js --members 2 --cases rebuild`, on 5 CPUs of a 32-core guest with a load average of 20 to 66. Other programs wrote
and discarded up to 700 MiB/s on the same disk. Stolen cores are the whole guest's. No run had an error or an election.

| Removal of the checkpoint | Seconds | Read / write p99 ms | Worst 30 s | Stolen cores | Peak files over live data |
|---|---|---|---|---|---|
| At once; three rounds of one invocation | 352 | 9.3 / 21.0 | 14 / 32 | 0.03 | 1.36 |
| | 360 | 9.5 / 28.9 | 39 / 70 | 0.01 | 1.34 |
| | 567 | 7.8 / 29.2 | 14 / 78 | 0.06 | 1.40 |
| **Paced**; three invocations | 438 | 11.8 / 27.4 | 17 / 40 | 0.51 | 1.32 |
| | 159 | 17.4 / 33.8 | 22 / 44 | 0.61 | 1.25 |
| | 552 | 11.8 / 25.1 | 451 / 504 | 0.32 | 1.48 |

One run of six met 10 and 25 ms. The two groups are not comparable, because the host began to withhold CPUs between them, and I ran no
control without a rebuild. The nodes' metrics, sampled every 10 s, show these causes:

| Observation | Cause | Change |
|---|---|---|
| A log sync of 160 ms when the third run's copy ended | The primary unlinked its checkpoint, which held the last link of about 3 GB of replaced files | The I/O budget paces those files. In the 40 s after each later copy, no sync exceeded 51 ms. |
| Syncs of up to 66 ms at the start of the second and third rounds | The script deletes the previous round's member, on the primary's disk and under traffic | None; the later runs have one round each |
| Both members' syncs stalled for 600 ms in the last run | Another program freed 5 GB in that interval; the members' files did not shrink | None |
| In the paced runs, the median interval had 0.2% of its reads above 8 ms with less than 0.05 cores stolen, and 1.2% with more than 0.3 | The host | None |
| `stall` records of 44 minutes with the source `unsent_reply` | A reply in the same turn as a handshake counted as late since the boot, which the pacer of maintenance also reads | A connection notes before every write whether it has drained |

The source's peak grows with the copy's duration, as compactions replace the checkpoint's files. It now releases each of them
once the follower has it. The removal of a replaced file shares the copy's budget, so a copy whose files have all been replaced takes up to a quarter longer.

With that, on 12 CPUs of an otherwise idle guest. The shorter copies also lower the peak, so the change's own gain is not known.

| Invocation and round | Seconds | Read / write p99 ms | Worst 30 s | Stolen cores | Peak files over live data |
|---|---|---|---|---|---|
| 1, 1 | 100 | 5.8 / 11.8 | 7.4 / 14 | 0.12 | 1.06 |
| 1, 2 | 68 | 4.7 / 36.9 | 5.9 / 48 | 0.03 | 1.12 |
| 1, 3 | 113 | 4.4 / 18.9 | 6.1 / 62 | 0.03 | 1.16 |
| 2, 1 | 128 | 7.9 / 15.0 | 11 / 22 | 0.17 | 1.15 |
| 3, 1 | 108 | 7.4 / 14.7 | 11 / 32 | 0.12 | 1.16 |

Rounds 2 and 3 include the script's deletion of 8 GB, [which blocks this disk](stall_measurements.md#with-the-stolen-time-of-each-case).
