# Admission control

## Problem

Nothing bounded a shard's queue but 128 MiB. At 150% of its capacity, with clients that give up after 250 ms, a shard completed 1% to 12% of that capacity:
each request started just before its client left. One primary that was a quarter too slow held every pooled connection, so every shard ran at its pace.
[The router's gate](shard_isolation.md) counted any answer within 2 s as progress, and refused nothing.

All figures below are single runs on four CPUs of a host whose other load changed a process's speed by a factor of two. They chose between designs, and are no benchmark results.
The bottleneck had a quota of 0.1 cores.

## The shard's signal

| Option | Assessment |
|---|---|
| A concurrency limit per router and shard, from round trips | Not built. With 200 routers a link carries less than one request at a time, and round trips of 60 to 90 ms were normal on separate machines. |
| The least wait of any request in a window, as in CoDel | Not built. The server serves its connections in rotation, so a light caller always waits little while a heavy one has a backlog. |
| The time from arrival to reply | Not built. It includes commits, so it needs a baseline, and a distant follower would look like overload. |
| The least length of the queue in 50 ms, divided by the rate of starts | Chosen. It does not depend on the order of service, and changes as soon as the arrivals do. |

This sees only a lack of CPU time. A queue at the disk or on a link is left to the router's coarser limit, below.

Shedding starts after 500 ms of a standing queue that does not drain. The backlog of a failover at 80% load stands for over a second, so the delay alone cannot decide.
The arrivals of the first 200 ms are ignored, because they are the burst itself.

## The controller

Each request carries the share that its router applied, so the member knows the offered rate however stale the routers are, and trims what a stale one sends.
The admitted rate is the served rate, corrected toward a queue of 10 ms within 200 ms. While the queue is empty, the served rate says nothing, so the rate grows.

| Growth per empty window | Result |
|---|---|
| 5% | The share swung between 45% and 100% twice a second, because a quota's pauses empty the queue now and then |
| 1% more for each consecutive one | After 300% load, two of 150 simulated seeds still refused requests a second after the end |
| 1.5% more for each consecutive one | Chosen |

- First attempt: the moving averages gave every window the same weight. After a load ended, the next request ended one long window, and was refused by a share of 1%.
- The admitted p99 was 100 to 150 ms, against a target of 100. The trace showed windows of up to 84 ms: with 250 scheduler ticks a second, a quota of 0.1 pauses a process
  for up to 40 ms, and a request meets several pauses. The simulated server's p99 is below 70 ms.

Work that must not be refused cannot simply bypass the share: batches would then displace all single requests. So the part of it that would have been refused becomes bulk work.
The writes of a hot key are the opposite case. As bulk work they were starved and never shed, so they stay point requests while their shard sheds.

## One record per shard in the router

`ShardGate` and `StallDetector` sent their own probes, one per kind, each of which waited on the shard. A member now states those waits in the answer to the
[check](probes.md) that its client sends anyway. `ShardHealth` compares one time per kind with the timeout, and has no tasks.

An answer now counts from when its request was sent, so a shard that answers everything late is limited too. The earlier design rejected that because waiting would have
succeeded; but it succeeded at the cost of every other shard. Such a shard's calls are not evicted, which would waste its work.

For a shard that runs 20 ms of every 920, the first two attempts marked it as slow only after a late answer to a call. Its calls failed at 600 ms and were repeated, so their answers were never late.
Any progress after 300 ms without any now marks it. The other shard's longest read fell from 5.8 s to 0.9-1.7 s, with a stall timeout of 2 s.

## The router as the bottleneck

A refusal costs the two system calls that are half of an answer's cost. Refusing all of a 50% excess would leave half of the capacity, so the shard's design does not apply.
The queue is also invisible, in the sockets. The loop measures it with an event that it sends itself through epoll's rotation.

| Step | Goodput from the third second, with a timeout of 250 ms, at 150% and 300% |
|---|---|
| Requests beyond a delay of 40 ms are set aside | Falls to 0-30% and 0% |
| That, and the accept queue is kept short, and accepts are paced | 69-86% and 73-83% |

In the first row the clients that were set aside timed out and reconnected. The kernel queued 4,096 connections, more than a second of work, so the router
served only closed ones. With a timeout of 10 s at 300%, goodput was 80% to 100%.

Refusals for a shard can saturate a router too. One router served 20,000 requests a second and refused 28,000, most of them retries, and then deferred the requests
of healthy shards. So such a refusal now waits in the backlog whenever input waits for 3 ms. On the busy host, the longest healthy read of each quarter second fell from 40-370 ms to 16-37 ms,
except in the reader's first 1.5 s, where it still reached 300 ms; with a threshold of 10 ms it was mostly 20-50 ms. That start was not explained.

## A slow machine

| Option | Assessment |
|---|---|
| Hand over whenever a primary sheds | Not built. A successor inherits the load, and each election adds a backlog. |
| Compare run-queue delays or stolen time | Not built. A follower uses little CPU time, so it looks healthy under the same quota or on the same crowded host. It also misses a slow core. |
| Run the same computation on both | Chosen |

First attempt: steps per second of elapsed time. An overloaded primary's loop gave the computation a twentieth of its time, so equal machines handed over to one another.
Only the time inside the steps counts now. Second attempt: a quantum per turn took over 4 s on a loop with long turns, so it runs in slices of 5 ms.

## Results on a quiet machine

`benchmarks/overload.js --quota 0.3 --duration 4`, before refusals could wait:

| Case | This design | cb28899 |
|---|---|---|
| A shard at 100% to 300%, one complete run | Goodput of 84% to 124%, with three cells below the target of 90%; admitted p99 of 72 to 83 ms | 4.5% to 61% with a timeout of 250 ms |
| Recovery, three runs | 2, 3 and 2 s | 2 s, never and 3 s |
| Other shards' p99 beside a slow shard, three runs | **424 to 937 ms** (Node) and **463 to 1,150 ms** (PyMongo) | 41 to 83 ms and 22 to 24 ms |

The last row is the saturated router above; at that quota, cb28899's queue does not fill the pool. With a quota of 0.1 on the busy host, the other shards kept all of their throughput
at a p99 of 44 and 10 ms, against 62% at 1.7 and 2.3 s. Two of three runs of the first row ended early, because the next load started while the shard was still shedding.

Still missed, on the busy host: with a timeout of 250 ms and back-off, a shard's goodput at 150% was 67%, probably because the last retry is admitted just before its client gives up, and a
router's was 63% to 75%. A closed loop of 6,000 connections on 15 shards and 50 routers that shared three CPUs served 19,400 and 22,100 requests a second, with over 100,000 refusals, against 26,700 and
31,600 on cb28899. With 500 connections and no refusal it was 11% slower in both runs; the checks at 50 ms are the first suspect. Where nodes share CPUs, refusals take the time of answers.

## On an idle 32-core guest

Commit 4b98cdf, `benchmarks/overload.js --quota 0.3 --duration 4`, three runs. The capacity was this commit's own closed loop, which varied from 18,800 to 26,600 operations/s
between runs, so the shares are uncertain. The target of 90% is missed.

| Load, client timeout | Goodput with back-off, % | Without, % | Admitted p99, ms |
|---|---|---|---|
| 150%, 250 ms | 59, 94, 69 | 103, 101, 72 | 80, 80, 77 |
| 150%, 10 s | 88, 102, 72 | 86, 96, 70 | 80, 76, 78 |
| 300%, 250 ms | 62, 81, 54 | 55, 67, 50 | 426, 84, 98 |
| 300%, 10 s | 64, 70, 57 | 64, 108, 58 | 78, 79, 332 |

Beside an overloaded shard, the other shards' p99 was 65, 37 and 48 ms through Node's pool and 26, 143 and 56 ms through PyMongo's, from a baseline of 5 to 7.
Release 0.2.0 had 29 to 50 and 22 to 36 ms, so this case has gained nothing yet.

## Shared CPUs

15 shards and 50 routers on three CPUs of a busy host, old and new alternately. The check at 50 ms was a wrong guess: with 500 connections, the two builds served 17,800 and 19,700 against 19,900 and 18,300 operations/s.

| 6,000 connections | Operations/s | Refusals in 8 s | Router and primary, µs per operation |
|---|---|---|---|
| cb28899 | 25,400 and 26,000 | 500 | 54 and 35 |
| Refusals wait while input waits for 3 ms | 17,000 and 16,200 | 121,000 | 94 and 50 |
| cb28899, later | 29,900 and 26,100 | 350 | 49 and 33 |
| Commands wait while the router is starved, and refusals are paced | 31,700 and 30,400 | 22,000 | 47 and 31 |

Shedding cost twice. Refusals took the routers' time, and the short queues left less than one request per link, so primaries woke twice as often for each operation.
No router saw a delay in its own loop: each ran for 3% of the time, and waited in the kernel's run queue for 80%. That wait is now the signal.

| Option | Assessment |
|---|---|
| Delay the refusals only | Not measured alone. It leaves the queues as short as with 500 connections, where the throughput is a quarter lower. |
| A target queue of several requests per router | Not built. With 200 routers it would exceed the latency target on every slow machine. |
| A member's own wait for a CPU | Not built. A member with a noisy neighbour must shed. |
| A starved router does not shed | Not built. Nothing would bound the queue. |
| A starved router sheds only beyond `max_stalled_command_count` waiting commands | Chosen. Two routers add little to a queue, and many get their batches back. |

## Pacing refusals

Beside an overloaded shard, the router was 99% busy and refused 25,000 commands a second; cb28899's was 57% busy. A threshold on the input's delay acts only once the loop is saturated, and then keeps it so.
`RefusalPacer` instead scales the rate of refusals toward a loop that is 70% busy. One run each on the busy host, with a quota of 0.3 and PyMongo:

| | Router busy | Other shards' p50, p90 and p99, ms |
|---|---|---|
| No overload | 30% | 2.7, 4.1, 8.9 |
| cb28899, whose queue of 190 ms does not yet fill the pool | 57% | 2.9, 7.1, 12.9 |
| A threshold of 3 ms | 99% | 10.0, 19.2, 32.9 |
| Paced | 62% | 5.3, 11.6, 20.9 |

- The delay of 150 to 300 ms in the reader's first seconds was the reader's own. Node's event loop lagged while it compiled and opened connections, also without an overload. The benchmark now discards them.
- First attempt: every refusal could wait for a second. Clients with a timeout of 250 ms then reconnected instead, 48,000 times in 6 s. Each abandoned refusal now shortens its client's limit.

The first attempt on the idle guest, one run, with a quota of 0.3:

| | Paced | A threshold of 3 ms |
|---|---|---|
| Other shards' p99 through Node and PyMongo, ms | 20.7 and 17.2, from 10.3 and 6.5 | 48.5 and 38.7, from 6.3 and 4.9 |
| Goodput at 150% and 300% with a timeout of 250 ms and back-off, % of adjacent closed loops | 91 and **68** | 82 and 109 |
| The other six cells | 90 to 110 | 83 to 113 |
| Admitted p99 at 300%, ms | **1,900** | 72 to 82 |

Delayed refusals held all of the generator's connections, although no other shard had traffic to protect. Without such traffic the limit is therefore 97%. On the busy host, the p99 was then
78 to 91 ms again. The goodput at 300% with 250 ms and back-off was 60% and 71% against 72%, and one run at 150%, with a generator of one thread, fell to 25% before this change.
A retry that is admitted just before its client's timeout is wasted, and the router cannot recognize it without `maxTimeMS`.

Much of the earlier shortfall was the measurement. Capacity was taken in a new cluster's first seconds, and the same runs reach only 54% to 89% of that. Later, background threads, probably flushing, take a quarter of the quota for 2 s at a time.

## A queue behind the queue

In the simulator's overloads, requests took up to 407 ms while the point queue stayed below 60 ms, and one seed missed its goodput. The member's time went into copying large writes to its followers,
so started requests waited for control tasks, for up to 515 ms. The least wait of those tasks now counts toward the queue's delay. In nine seeds at 150%, the longest latency fell
from 159-407 ms to 143-264 ms, and the goodput stayed at 92% to 104%. This was measured together with the next change.

The member used to refuse whatever exceeded its current share. Routers lag by a reply, and the share was rounded up, so it refused several percent at a higher cost than a router's.
It now refuses only for a router that admits 1.5 times its share. The loop was then never idle, which exposed [a bug in the scheduler](bugs/demoted_requests_starve_bulk_work.md).

## A saturated router with short timeouts

With a quota of 0.2 on the busy host, a router kept 78% to 82% of its capacity with a timeout of 10 s, and 58% to 71% with 250 ms. The rest goes into reconnections of the clients that were set aside.
Refusing them instead would leave 50% at a load of 150%. Accepting every 32nd turn instead of every 8th gave 69% and 63%, and keeping the slow pace for 300 ms gave 64% and 67%. Both are within the noise, and were dropped.

## A queue at the disk

The member's signal saw only a lack of CPU time, and the router's limit sees only a shard that answers nothing in time. With data beyond the cache neither applies: the hits are answered at once,
while the misses take every connection of a pool. With a disk of 400 reads a second and 150 connections, nothing was refused in 30 s.

| Option | Assessment |
|---|---|
| Add the misses' delay to the member's signal | Not built. Routers would refuse hits in the same proportion, although they cost the disk nothing. |
| Limit the latency of a miss | Not built. A disk that is slow but keeps up would look overloaded. |
| `MissLimit`: refuse a miss while too many keys wait for a read thread | Chosen. A refusal costs the member CPU time, which it has. |

The limit is the number of pending keys that would have given the last batch a wait of 25 ms. First attempt: scale the count by the wait alone. With reads of 80 ms most pending keys are in
service, so the limit fell below the disk's concurrency, and the goodput in the unit test was 88%. Scaling by the whole latency keeps it above 95%.

## A test that depended on the kernel's time slices

Two cases overloaded a shard by running it at nice 16 beside a busy loop. As reads became cheaper, one time slice served all 1,500 connections, so the queue never stood, and 2 of 6 runs
ended without a refusal. That is a series of pauses and no overload. The cases now stop and continue the members themselves, in slices of 0.4 ms. Their output also showed that a command for
several shards blamed the first of them instead of the overloaded one, in its error and in `waybill_shed_commands_total`.

## On a slow guest

Commit a2d9e45, `benchmarks/overload.js --quota 0.3 --duration 4`, one run. The guest had lost 7 CPUs to its hypervisor ten minutes earlier, and a shard with no overload had a p99 of 61 ms on it, so
these figures may be the guest's. Every target but that of the batches is **missed**, and no earlier commit ran beside it.

| Load, client timeout | Goodput with back-off, % | Without, % | Admitted p99, ms |
|---|---|---|---|
| 150%, 250 ms | 50 | 39 | 219 |
| 150%, 10 s | 113 | 82 | 116 |
| 300%, 250 ms | 59 | 46 | 1,970 |
| 300%, 10 s | 62 | 82 | 446 |

At 80% of the capacity nothing was refused without a fault, but 53,300 commands after a pause of the primary, 52,300 after a step-down and 28,500 beside a move. An earlier run had 40,900 after a step-down.
The cause is not established. Beside a slow shard, the others kept their throughput at a p99 of 34 ms (Node) and 295 ms (PyMongo), from 12 and 29. The latency targets were not met after an overload.

Commit 6a9bd73 then ran once on a quiet guest. Nothing was refused at 80%, in any of the four cases, so the refusals above depend on the host. Seven of the eight cells had a goodput of 103% to 116%,
and that of 300% with 250 ms and back-off had 86%. The admitted p99 was 93 to 113 ms, and the recovery took 3 s. Beside a slow shard, the others' p99 rose from 6 to **95 ms** through both drivers.
That is far worse than the 17 to 21 ms of the first paced version, and is not explained. The quota now gives the shard 28,900 operations/s, so its load may saturate the benchmark's one router.

## Commit dcf7ef1 on a quiet guest

One run each, with `--quota 0.3 --duration 4`. Several misses were the benchmark's own:

| Result | Cause | Change |
|---|---|---|
| At 300%, a goodput of 63% to 73% of the capacity, but 99% to 124% of the adjacent closed loops | The capacity was a new cluster's, and the last load ran on one that had served for a minute. | Each load gets a new cluster. |
| About 20,000 timeouts per load with back-off and 250 ms | The generator slept beyond its deadline, sent the retry and closed the connection. The Node driver reports the refusal instead. | So does the generator. |
| An admitted p99 of 830 to 850 ms at 300% | Probably the wait for a connection: two routers had to refuse 65,000 commands a second. | The case has four routers. |
| A recovery of 3 s | Probably the generator's own queue, whose requests never expired. | `--pool-timeout-ms 250` |
| With a third of the nodes killed, a p99 of 230 to 580 ms until they returned | All sessions of the dead router went to the next one, and reconnected every 2 s. | They spread over the others, and keep those connections. |

## A limit of refusals that wound up

Beside a slow shard, the others' p99 was 65 and 36 ms in that run, from 6. A trace on a busy host showed 10 to 20 ms in most quarter seconds, and 140 to 280 ms whenever the router was saturated for half a second.
`RefusalPacer` multiplied its limit in every window below 70%, also while the limit was not reached. So the next surge passed freely, and the limit then fell by only 30% a window.
It is now the last window's refusals plus the requests that the spare time would have served. In three runs each on the busy host, the p99 was 21, 47 and 19 ms against 22, 20 and 71, and the longest read 94 ms against 198,
which is within that host's noise. The simulated surge in `SurgeOfRefusalsAfterFewDoesNotSaturateTheRouter` fails without the change.

One router that carries all of the slow shard's load has ten times a router's load at the design peak, so `slow-shard` now has four, and `slow-shard-one-router` keeps the old layout.
Not built: a lower priority in the router for the connections of a client that is mostly refused. New connections are already in the bulk set, so it needs a third epoll set.

## The backlog of an election

A backlog counted as draining if the member was offered less than it served. But most of it waits in the clients, which send one request for each reply, so the member sees a constant queue and an offer equal to its rate
until the backlog is gone. At 80% that takes four times the outage, and shedding began after 500 ms. The member cannot tell this from an overload, so it now uses the history: for 3 s after its election, or after a gap in busy traffic,
it sheds only a queue that is offered 1.25 times its rate or that exceeds 500 ms. Routers allow a new primary that answers the timeout of a failover for the same time, unless it sheds.

- First attempt: no bound on the delay. A load seed whose overload began 2 s after the first election then had latencies of 900 ms, and missed its goodput.
- Second attempt: the growth of the delay in place of the offered rate. That seed's clients were all waiting, so nothing grew. Clients' timeouts would also cap the delay.
- On a busy host, shedding also began before any fault, when the member's throughput fell by 40% for half a second. Those refusals remain: the load does exceed the capacity then.

## A slow machine that the computation missed

At 60 shards on separate machines, primaries on hosts with 30% to 44% of stolen time shed for minutes, and none handed over. One loop waited for a CPU for a third of its time. The comparison logged nothing, so it is not known whether the ratio of 1.5 or the followers'
availability of 0.75 failed. A loss of a third gives exactly 1.5, the better of two own measurements counted, and a thread that computes does not feel late wake-ups or costly system calls.

| Option | Assessment |
|---|---|
| Compare stolen time | Not built. It is one cause of several, and not every hypervisor reports it. |
| Always try another member after a few seconds | Not built. A surge on equal machines would move every primary at once. |
| `HandOverPolicy`: the longer the overload, the less evidence, down to a trial after 40 s, with a back-off | Chosen |

Only the first rule has been seen on real processes of one host. A comparison that ends without a hand-over is now logged with its figures.

## Attempts without a gain

A saturated router with a quota of 0.3 on the busy host, at 300%, as a share of the closed loop just before. Its profile was flat, with more time wherever a socket is first touched. A closed loop of 1,024 connections reached 87% of one with 256.

| Variant | Timeout of 250 ms | 10 s |
|---|---|---|
| Unchanged | 56% to 61% | 67% to 72% |
| Defer beyond 20 ms instead of 40 | 62% | 83% |
| That, with a quarter of the accepts and a third of the releases | 58% | 76% |
| 20 ms, and the newest deferred request first | 53% and 54% | 62% and 64% |
| All of these | 39% and 57% | 64% and 70% |

In 121 simulated overloads, the goodput at 300% was 94.5% on average and 87% at worst; a rare seed falls below the check's 85%. A target queue of at least 8 requests gave 94.4% and 88%.

## Commit 2c98954

[The manual](../docs/performance.md#overload) has the figures of one run on a quiet guest.

- **The allowance for a backlog has a cost.** Each load began within a second of its cluster's election, so a pool-limited overload was not shed for 3 s, and the generator's own queue then lasted into the measurement.
  The admitted p99 at 150% rose from 94-98 to 550-890 ms. On a busy host, the first measured second had 1,137 and 1,040 ms, against 252 and 65 after a wait of 3.5 s. The benchmark now waits; the manual has both.
- With that wait, on a busy host, the p99 was still 97 to 279 ms. It counts from the scheduled time, so it may include the generator's queue from the first half second. Four routers did not remove that.
- With back-off and 250 ms, 4,400 to 11,700 requests of a load still timed out. A retry that is admitted just before its deadline is wasted; the generator sends no `maxTimeMS`, and routers do not use it for admission.
- **The limit that wound up was not the main cause** beside a slow shard. With one router the others' p99 was 87 and 77 ms, against 65 and 36 before; with four it was 7.7 and 18.4. So the cause is in a router
  that carries the whole load, but which of its queues is not established. The slow accepts of a saturated router are one suspect, because a pool grows just then.
- With a third of the nodes killed, the last second before their return missed the latency targets; that run kept no series. On a busy host the read p99 of those nine seconds was 4 to 156 ms, with a median of 17, as before the kills.
- The run at 60 shards with TLS ended without figures, because a node closed the connection of the benchmark's request for its metrics.
- No run on a slow guest has repeated the refusals at 80%, and none on separate machines the 210 during partitions.
