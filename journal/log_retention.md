# History by time

## Problem

The log kept 1 GiB. At 2,500 writes/s of 2 KB that is about three minutes, and a range move at 24 MiB/s replaced all of it in 43 s. A stream that was one write
behind failed with code 286, and a stopped archiver left a gap.

## Options for moves

| Option | Result |
|---|---|
| Only a larger cap | An hour of moves is 84 GiB, which exceeds a tenth of most disks. Not built. |
| Do not count a move's bytes | The cap would no longer bound the disk. Not built. |
| A second log of changes, written beside the first | Every client write would be written twice, so the main job would pay. Not built. |
| Rewrite old segments without the entries that hold no change | **Chosen.** It costs nothing until the cap is reached, and then only for segments of which a quarter can go. |

A condensed segment keeps an empty entry for each omitted one, so indexes, times and the readers' code are unchanged. It must never reach a follower. Rather than
guard each reader of the log, the log's base index moves past it, and it joins a separate `History` that only `read_applied_entries` reads.

The first version kept every fragment of a large write, because the log cannot see whether a fragment holds a change record. So a move of documents above
256 KiB still displaced the history, as did a re-keying and `restore --shard`. The fragments' keys now say so, in a bit that release 0.2.0 ignores, and
readers skip the fragments of a write without changes.

## What an hour of log would have cost elsewhere

| Cost | Remedy |
|---|---|
| A start read every segment: 20 GiB instead of 1 | It reads the last GiB. Of older segments it reads 80 bytes, and indexes each on first use. |
| The store was flushed at half of the window, so a replay could have been 100 GiB | Half of that GiB bounds it. |
| The reserve assumed a log of 1 GiB | Each measurement of the disk tells the log how much it may grow or must shrink, before the disk counts as full. |

The log shrinks for space only to 32 MiB. Less would make a slightly late follower rebuild, which needs far more space than it frees.

## What remains

- Segments that precede the last GiB at a start are not condensed afterwards, and serve no follower.
- A log that the disk's space limits is trimmed without condensing.
- For its first hour a member zero-fills new segments instead of recycling old ones. That cost, and that of condensing, were not benchmarked.
