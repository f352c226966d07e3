# One rule for a primary that makes no progress

## Problem

Two mechanisms decided when to replace a live primary. A disk monitor watched only log syncs, and only under at least 33 commits per
second, so a hung store, hung reads, a slow disk under light load and a partition from the routers lasted as long as the fault. An
[adaptive election timeout](election_timeout.md) hid late heartbeats, which were late because they travelled behind entries and
syncs, and it made real failovers up to four times slower.

## Design

Heartbeats, votes and read confirmations moved to their own connection and class. That alone would make a broken primary
immortal, so each member measures its own stall, and a primary hands over when its stall reaches the election timeout and is more than
twice a follower's longest recent one.

| Option | Why not |
|---|---|
| Compare with the follower's current stall | Under jitter some follower is always momentarily fast. Work that only primaries do would move the role in a circle. |
| A minimum time between hand-overs | It slows the circle without ending it, and delays the reaction to a second real fault. |
| The age of the oldest read or unapplied entry | An overloaded member has old work but makes progress, and its successor would too. These two count only the time without any completion. |
| A decaying memory of stalls | A steady stall would exceed twice the decayed value again after one half-life. |
| A router cut inferred from "followers get questions, the primary gets no requests" | Internal requests hide it, and a one-way partition delivers the requests. The router instead names the members that answer nothing. |

The factor of two needs no tuning: each hand-over raises the bar for the next. Its price is that a primary waits for twice the
followers' recent stall, so a real fault within a minute of a set-wide stall is handled late.

## Elections without a backoff

The old election gave up after a timeout and so needed backoffs for slow disks and long round trips. Now a reply counts whenever it
arrives, pre-votes are repeated without invalidating earlier ones, and a voter's timeout starts when its vote is durable. The tests with
2 s syncs and 300 ms round trips pass without any backoff.

A fixed timeout alone was not enough. With round trips of 60 to 140 ms and a tenth of the messages delayed by up to 500 ms, three
simulated minutes had:

| Timeout | Elections, 3 seeds |
|---|---|
| Adaptive | At most 5 |
| Fixed | 9, 8, 8 |
| **Fixed, plus the last heartbeat's round trip** | 0, 1, 1 |

That addition has no state to decay and costs nothing on a local network.

A dead process is detected by its refused port, not by the closed connection: a reset alone makes the follower send a report, which
a live primary answers.

## Results

`benchmarks/predictability.js`, one run each at commit 7863bcc, 25,000 operations/s on 2 shards. The host was shared, and its row
without a fault had a stall of 75 ms.

| Fault of the primary | Stall, ms | Target |
|---|---|---|
| Killed | 46 | 75 |
| Paused | 236 | 300 |
| Cut off | 285 | 300 |
| Reaches no router | 857 | 1,000 |
| Store syncs hang | 320 | 500 |
| The whole disk hangs | 77 | 500 |
| 20 disk writes per second | 159 | 500 |
| Reads give EIO | 185 | 500 |

In the simulator, a pause first cost 305 ms in some seeds. A follower had named the winner before it served; the router was refused, and
waited 100 ms for its next question. Followers now name a primary only once it is ready.

## A busy loop is not a stalled disk

About 1 simulator seed in 800 failed, all with `slow_processors`. A stall is the age of a disk operation as the loop sees it, so it included the time
for which a finished job waited for its turn. A primary with a CPU backlog handed over to a follower that was then as slow.

Each step includes the earlier ones. The counts are of `waybill simulate --emphasize slow_processors load`.

| Step | Failed seeds |
|---|---|
| Run the log's writer in the control class, and subtract the larger of the present queue delay and the excess of overlong turns | 18 of about 870 |
| Also count each turn that a control task waits through, and subtract the sum of that lag and the queue delay | 0 of 1,200 |

The first step failed while the backlog drained: a sync takes several turns, so it had waited in several queues that were longer than the present one.
The cost is that a loop which is behind notices a hung disk later, and not at all while its control tasks wait through every turn. The four disk cases kept stalls of 22 to 78 ms.
Timing the jobs on their threads was not built. It would miss waits that are not one job, such as for a write-back.

## A faster hand-over after a cut from the routers

At 15 shards, a cut from the routers stalled a shard for 0.9 to 1.5 s against a target of 0.5, and a primary with a backlog of 1.9 s was
reported as silent and replaced. Shorter timers alone would have made the second fault more frequent.

| Step | Stall of `primary-without-routers`, ms |
|---|---|
| Before | 711 to 751 |
| The routers' probe is control work. They complain 100 ms earlier. A primary that gets no request believes the first complaints; any other waits as long as before. | 480, one run |
| With the corrections below | 371, 375 |

The first version replaced healthy primaries. A review found two ways, the simulator a third in 11 seeds, and a run at 15 shards the last:

| Scenario | Correction |
|---|---|
| A router 100 to 200 ms away sees every probe as silence | The allowance follows the duration of the last probes |
| One lost packet, while a long read is the only request | An arriving probe counts as a request |
| A router that reached nobody is reconnected, and its queued complaints arrive. The idle config primary handed over 200 ms later. | Silence counts only while the follower answers, and requests must have been absent before the complaint, not after it |
| Fifty routers start at once, and 13 idle primaries hand over within 0.6 s. I inferred that their TLS handshakes took over 300 ms. | A primary that has never answered the router gets 600 ms. Only a simulated test covers this. |

## Constants

Removed: `use_leases`, `clock_drift_margin`, `election_backoff_interval_ms`, `slow_disk_timeout_ms`, the slow disk's penalty, delay,
pause between transfers and commit count, the adaptive timeout's limits, five election backoff constants, the session backoff and two
counters for warnings. Added: the 30 s for which a stall is remembered, four reports after a closed connection, the deadline that frees a
vote's call, and the three discovery delays after which a router calls a member silent.
