# The backlog after a failover

The [scheduler](scheduler.md) has since replaced the limits of frames and accepts per turn.

## Problem

At 60 shards, elections took 0.2 to 0.3 s, but the failed shard stalled for 0.5 to 4.8 s. Elections without any fault stalled
single shards for up to 24 s ([multi_host.md](multi_host.md)). In that run's logs, most sets with repeated elections shared their
three machines with another set.

The cause depends on the number of routers per primary, not on the number of shards. So 12 machines reproduce it: 2 shards on
3 machines, 140 routers on 7 and 2 generators, at 12,500 operations/s per shard. A connection then carries 89 requests/s, against
62 at the design peak. Every figure below is from that layout and a release build. Its machines differed by up to a factor of
two, so the variants were switched between faults of one run where possible.

## Timeline

A temporary build logged the event loop's turns every 50 ms. One kill, with the former limit of 1,024 frames per turn:

| Time after the kill | Event |
|---|---|
| 225 ms | A follower wins. |
| to 280 ms | It reads 2,400 frames. The other follower has named it before its first entry is committed, so it refuses requests that then come again. |
| to 530 ms | It serves 25,000 requests/s in turns of 19 to 41 ms. A commit takes 50 to 70 ms instead of 10. |
| 500 ms | The longest request ends. Writes wait about 100 ms longer than reads. |

A primary's loop thread is nearly always runnable on these machines even without a fault: it runs for 50 to 60% of the time, and
waits for 20 to 45% behind the tunnel's threads. On a slow machine, or beside a second primary, the turns grew to 100 to 165 ms. The limit
did not hold, because it applied to each delivery of input, and TLS delivers every record separately. A follower's pull then waited
for a turn in each direction, commits took 525 and 819 ms, and the followers elected another primary, which inherited a longer
backlog. Three elections without a fault occurred under the former limit in two alternating runs, and none under the new one.

## Options

| Option | Result |
|---|---|
| 128 frames per turn for all routers together, a queue of connections, and members exempt | Chosen. Commits take 20 to 40 ms during a backlog. |
| With a quantum of 16 frames per connection | The first pass over 140 connections took 160 ms, so the oldest requests waited that long: 324-687 ms in six faults. |
| With a quantum of 3 | Throughput fell to 8,000 requests/s on a slow machine, and the shard fell behind for 16 s. A visit costs a system call and the tunnel's wake-up. |
| With a quantum of 7 that doubles while the backlog lasts | Chosen |
| Charging a queued connection for the frames that it had when it was queued | Wrong: later TLS records arrive while it is paused, so turns again reached 3,000 frames. It is now counted when it is resumed. |
| The loop thread at nice -10 | No gain: 307-403 ms against 296-620 ms, and the same time waiting for a CPU |

One run with 16 faults, in rotation. Every variant has the doubling quantum and the changes of the next section.

| Frames per turn, first quantum | Longest request of the failed shard |
|---|---|
| Unlimited, 7 | 385, 385, 410, 427 and 450 ms |
| **128, 7** | 306, 321, 361, 395, 402 and 972 ms |
| 128, 4 | 328, 380, 387, 399 and 419 ms |

The 972 ms was a second primary on a machine that one primary already saturated. It served its load with a delay of a second, and
without an election, until the next variant began. Before any change, four faults had cost 368, 416, 531 and 1,070 ms.

## Smaller causes

These were not measured separately on the machines.

| Cause | Change |
|---|---|
| A follower named the winner before it served, so the backlog was refused once. | It answers only after the term's first entry is applied. |
| Every request older than 100 ms made its router ask all three members for the primary, ten times a second. That adds a sixth to a late primary's messages. | No probes while the primary answers other late requests |
| The first follower waited 17 ms for the rank of the failed primary. | The rank counts only followers. |
| 140 routers connected at once, and the new cluster held an election. I attribute that to their TLS handshakes in one turn. | Two internal accepts per turn |
| That one election doubled the timeout, so the next failover's election took 470 ms. | [Only repeated elections raise it](election_timeout.md#a-shorter-backoff). |
| A restarted member wrote its table files around the page cache until its cache had filled. As a successor, it sent 15 to 25% of its requests to the disk, against 0.5%. | A store that opens with data expects reads. |

## Repeating requests

A router repeated a request after 2 s, although its connection was alive and the first copy was queued. That played no part in
stalls below 2 s, but it defeats any longer queue. One shard on four CPUs, concurrent reads of one 15 MB document:

| | 100 reads | 300 reads |
|---|---|---|
| Repeated after 2 s | 83 succeed | 21 succeed |
| Never repeated while queued | 100 succeed, in 5.1 s | 220 succeed; the others reach `request_timeout_ms` |

My first version simply waited until the request's deadline. TCP loses nothing on a live connection, but the protocol is specified
and simulated with lost frames, and a scenario with a lost reply failed. A late call now sends a ping, whose answer counts the
requests that the server is running. That costs the server one counter. A follower read is still repeated after 2 s, because
another member can serve it.

The simulator's longest recovery was 4.3 s in 1,500 seeds before these changes, 11.3 s in 1,000 without the ping, and 3.3 s in 6,000
with it. I traced one of 4.1 s to a
drawn `discovery_delay` of 1 s, which two routers each paid twice.

## A primary's slow disk

With its disk limited to 20 operations/s, a primary transferred its leadership five times. Three transfers cost 154 to 371 ms, from
the limit's start. In the two others the successor never heard of the transfer and won by timeout, which cost 560 and 829 ms on a
machine with both primaries. The former primary then used no CPU at all, and had not logged its step-down. Cancelling a task blocks the
loop until its running disk job returns, and the step-down cancels the primary's tasks in the turn that would have sent the
request. The primary now gives up its lease, sends the request, and ends its role one turn later. The loop can still block
afterwards, as that of a follower. At 3 shards with 10 routers, four such transfers then cost at most 44 ms.

## The run at 15 shards

[release_measurements.md](release_measurements.md#separate-machines) has the figures of commit 728e514. Shortly before, the small layout had given 296 to 403 ms in 15
of 16 pauses, and 620 ms in one. At 15 shards only 7 of 18 failures stayed within 500 ms, for three reasons.

- **Busier hosts.** One router machine lost about half a core, and one of its generators saw 300 ms on every shard.
- **Two primaries on one machine.** Each loop thread ran for a third of the time and waited for the rest. The overload was stable,
  where it had formerly caused elections, but it lasted until the balancer acted.
- **Hosts that withheld 1.8 of 4 cores.** A UDP echo to such a machine took 125 to 370 ms. Its primary is then rightly replaced, but
  only after 1 to 3 s, because some heartbeats still arrive.

**One stall of 15 s in the steady run was unexplained** until [the first guess below was reproduced](log_shipping.md). The shard was receiving a range, its primary's machine had the most stolen
time of the five that I examined, and it had just finished a compaction. Reads took up to 1.1 s, writes timed out after 10 s, and one
follower received no heartbeat for several seconds. No election was held, no log sync exceeded 262 ms, few reads went to the disk, and
the TCP echo stayed below 63 ms. The generators' 20,000 connections filled, because timely reads kept the routers' gate open.

CPU starvation alone does not reproduce it: three primaries that shared a core with a busy loop slowed reads and writes alike, and
recovered within 2 s. I did not test these guesses:

- A follower restarts its pull session after 150 ms without a reply, and discards late replies. With replies of 1 MiB from a late
  primary, each restart may add to the queue that delays the next reply.
- Writers that wait for `max_pending_bytes` all wake at each pull or applied slice, outside the limit per turn, while the applier
  takes only one slice per turn.

A record of the primary's last, committed and applied index per second would tell them apart.

## Wrong guesses

- **The tunnel's queue delays heartbeats.** I had designed pacing for routers' packets. A UDP echo between the members stayed
  at or below 22 ms through the stalls that I examined, so the queue was in the primary. That holds only while the host supplies
  the machine's CPUs.
- **A successor executes requests that callers have abandoned.** Without repetition there are none below `request_timeout_ms`.
- **Routers find the successor slowly.** Its backlog arrived within 50 ms of the election.

## Not tried

- Preferring a successor whose machine has no primary. The follower that acknowledges first has the longer log and wins, and that
  is usually the one on the less busy machine: 3 of 16 failovers put two primaries on one machine, where chance would give 8. It is the next
  thing to build.
- A lease shorter than the election timeout, which would shorten only the failover after a kill.
