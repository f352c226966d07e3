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
rejected for its cost to distant moves. The untested explanation is that the recipient's own connection counts as late. Excluding it is the next thing to try.
