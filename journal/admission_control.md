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

## A slow machine

| Option | Assessment |
|---|---|
| Hand over whenever a primary sheds | Not built. A successor inherits the load, and each election adds a backlog. |
| Compare run-queue delays or stolen time | Not built. A follower uses little CPU time, so it looks healthy under the same quota or on the same crowded host. It also misses a slow core. |
| Run the same computation on both | Chosen |

First attempt: steps per second of elapsed time. An overloaded primary's loop gave the computation a twentieth of its time, so equal machines handed over to one another.
Only the time inside the steps counts now. Second attempt: a quantum per turn took over 4 s on a loop with long turns, so it runs in slices of 5 ms.
