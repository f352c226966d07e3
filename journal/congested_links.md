# Congested links

## Problem

With the stream of [log_shipping.md](log_shipping.md), a slow link no longer collapsed. Five cases of `benchmarks/predictability.js` still missed.

| Case | Before, one run | Change | After, one run on 8 cores and one on 32 |
|---|---|---|---|
| `primary-link` | One election | Election timeouts allow for the longest recent round trip, not the last | No election; recovery 4 and 3 s |
| `follower-links-move` | 31,400 errors, no recovery | A move put 4 MiB ahead of the clients' writes. Maintenance now has a window that follows the commit latency. | No error; stall 340 and 143 ms |
| `packet-loss` | 103 errors, stall 3,400 ms | Fragments are compressed while their round trip exceeds 50 ms | No error; stall 180 and 178 ms |
| `primary-without-routers` | 6,420 errors | A router does not call a shard stalled while its followers answer and its primary does not | No error; stall 735 and 747 ms |
| `distant-move` | 14.3 of 24 MiB/s | Not attributed to one change | 22.8 MiB/s in both |

The changes were measured together, not one by one. Compression also offsets the loss of a third of a follower link, so `follower-links` recovers at
once and no longer tests a backlog. `follower-links-quarter` was added for that, and two thirds of the simulator's load seeds disable compression.

## A move over the primary's whole link

`primary-link-move` remains marginal. Commits stay prompt on their own connections while the backlog is in those to the routers, so the commit latency
does not stop the move. Maintenance therefore also pauses while a connection with point replies has not drained for 12.5 ms. The backlog then
drains as fast as without a move. Afterwards the move competes for the spare 20%, and the case requires a write p99 below 100 ms in each second.

| Option | Write p99 per second after the drain, ms | Recovery, of 5 s | `distant-move` |
|---|---|---|---|
| Halve the window while replies are late (chosen) | 49 to 143, and 42 to 72 | None in one run, 4 s in the other | 22.8 MiB/s |
| Keep the window at one fragment for 30 s after late replies | 22 to 31 in three runs | 4 s in all three | Did not end in 20 s, one run |

The second option suggests that the window overshoots: a socket takes 128 KiB and its congestion window before the process sees a backlog. It was
rejected for its cost to distant moves. The untested explanation is that the recipient's own connection counts as late. That idea was not pursued, because a trace
showed another cause.

A commit frees a chunk's bytes from the window although the chunk still waits for the recipient's socket. So the window doubled to 3 MiB, and 3.7 MiB
queued in the process. They kept the link full after the pacer had paused. The runs below are on 8 cores of a shared host, with `chrt -r 1` and data in memory.

| Option | Most queued | Highest write p99 of a second after the drain, ms | Recovery, of 5 s |
|---|---|---|---|
| Before | 1.6, 3.7 and 3.8 MiB | 52, 139, 148 | 3 s, and twice none |
| Maintenance replies also count as late | Not traced | 127, one run | 6 s |
| The sum of charged and unsent bytes is limited to the window | Below 0.5 MiB | 59, 46, 59 | 3 s in all three |
| Each of the two is limited to the window (chosen, because the sum counts a new chunk twice) | Not traced | 50, 61, 42, 67, 80, 95 | 3 s five times, and 4 s |

`distant-move` reached 22.7 to 22.8 MiB/s in three runs, against 21.1 and 22.8 before. With its data in memory it reaches only 17 to 19.5 MiB/s, before and
after; that is unexplained. `MigrationSource::read_entries` was left alone: it only reads ahead, and each chunk still waits for its turn.

## The forced turn under a backlog

About one load seed in 10,000 failed `recovery_under_load` in `slow_recipient_links`. Maintenance got one chunk per second however late the commits were.
That is 74 KB/s, a fifth of the link's spare bandwidth. The simulator also sizes the link from 500 ms of traffic, with an error of 3%, and the failing
seeds had the smallest links. The checker, its limit and that sizing are unchanged.

The turn is now skipped if the age of the oldest uncommitted entry fell during that second. Such a backlog ends by itself, so maintenance still always ends.
The *margin* is the recovery limit less the stall, from the log record `recovery_measured`.

| Seeds of that fault | Before | After |
|---|---|---|
| 34098935, and 91001071 with `--emphasize load` | Both fail | Margins of 1,491 and 922 ms |
| 200 forced to the hardest parameters: 5 s, 80% use, no compression | 8 fail; least margin -776 ms | None fails; 940 ms |
| As drawn: 844 before, and about the first 700 of them after | Least margin 107 ms | 917 ms |

In 400 seeds of five other slow resources with the hardest parameters, the least margin was 1,585 ms, in `slow_processors`.
