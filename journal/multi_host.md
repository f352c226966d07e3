# The peak on separate machines

## Problem

On one host, requests batch by themselves and the network is free. The design peak has 200 routers and 60 shards, so a
connection carries 62 requests/s. The targets were 133 µs of CPU per operation, a read p99 of 10 ms, a write p99 of 25 ms and a
failover stall of 500 ms. [The last runs](multi_host_before_0_2_0.md) have the method and the figures, and
[release_measurements.md](release_measurements.md#separate-machines) the runs of earlier releases, up to 60 shards. Trials below ran for 15 s
on 3 shards unless they say otherwise. Equal trials differed by up to 15% in CPU and by a factor of two in p99.

## CPU

The first profile showed 167 µs per operation: 69 in routers, 56 in primaries and 42 in two followers. A router spent 48% in
the kernel, and its user-space profile was flat. A primary spent 15% in RocksDB look-ups and 9% in compaction. A quarter of a
follower's time was its log thread.

| Change | Gain by itself | Kept |
|---|---|---|
| Deferring a follower at any commit latency | Followers 34-53 → 28 µs. Before, a 2 ms round trip always suspended the deferral. | Yes |
| `group_commit_interval_ms` 3 or 4 instead of 1.5 | 155 (one run) → 129-155 µs; write p50 about 2 ms higher | As a setting |
| Profile-guided and link-time optimization, three alternating runs | Routers 62-65 → 57-61 µs; in all 140-142 → 124-148 µs | As a script |
| At least 0.5 or 1 ms between turns of the event loop | None: routers 70 → 77 and 66 µs | No |

The last was a wrong guess. Wake-ups were 16% of a router's time, but the tunnels already deliver packets in bursts.

### The second round

The profile of a release build at 3 shards, 68 µs per operation in routers and 54 µs in primaries:

| Process | Kernel | Waybill's code | OpenSSL, without / in AES | RocksDB |
|---|---|---|---|---|
| Router | 46% | 22% | 15% / 5% | |
| Primary | 44% | 20% | 5% / 3% | 13% |
| Follower | 50% | 14% | 3% / 2% | 18% |

No function of the router had more than 3%. It does the same work in about 20 µs when it is saturated, so the cost is in
waking an idle virtual CPU and in cold caches.

| Change | Gain by itself | Kept |
|---|---|---|
| A machine's two or three routers pinned to one core | Routers 71.5 → 56.8 and 66.1 → 53.1 µs, on two clusters | Yes, as `ROUTER_CPUS` |
| The same on two cores | 64.9 and 59.9 µs | No |
| A machine's members pinned to two cores | None: primaries 50.3 → 54.2 and 52.1 → 53.6 µs | No |
| `group_commit_interval_ms` of 3, 1.5, 3 and 6, in that order | None: 151, 145, 156 and 150 µs in all. This does not confirm the first round. | The default |
| The generator reuses its most recently freed connection, as drivers do | A generator's machine sent 37,800 → 20,000 packets/s. In rotation, each reply had needed a pure acknowledgement. No change in CPU. | Yes |
| Each generator uses 5 routers instead of all | Not measured alone. It gives router machines fewer peers at 60 shards. | Yes |

Three machine layouts ran at the same time, for 25 s, without pinning:

| Layout per 3 shards | Echo p50 / p99 | Read p50 / p99 | Routers | In all |
|---|---|---|---|---|
| 4 cores: 6 for members, 4 for routers, 2 for generators | 7.0 / 15.7 ms | 9.7 / 26 ms | 72 µs | 155 µs |
| 8 cores: 3 for members, 2 for routers with generators | 3.7 / 9.2 ms | 4.4 / 14 ms | 85 µs | 172 µs |
| 4 cores: 6 for members, 5 for routers with generators | 3.4 / 9.4 ms | 4.6 / 17 ms | 86 µs | 169 µs |

Larger machines gained nothing: the tunnel's forwarding thread uses half a core for one primary, whatever the machine's size.
A generator beside its routers saves one hop, but loopback charges the receiver's TCP work to the router. Even that misses
10 ms, so the first layout stayed.

## Latency

| Guess | Test | Result |
|---|---|---|
| BBR's pacing delays small messages | CUBIC and Reno at 3 shards, CUBIC at 15 | Read p99 43 → 40 ms at 15 shards: noise |
| The tunnel preempts the primary | Slow turns had up to 92 involuntary context switches, so nodes ran at nice -11 | Read p99 45 and 24 → 20 and 23 ms; the echo varied as much |
| Members lack cores | 6 cores instead of 4, at 15 shards | Read p50 17 ms in both |
| The network is the floor | A TCP echo over the same two hops, during the load | p99 of 13-30 ms at 3 shards, 28-35 at 15, 90 at 60 |

The echo should have been the first experiment. These machines cannot show a read p99 of 10 ms with any server.

## A primary's slow disk

Commits need only the followers, and a unit test showed that one slow disk delays no write. But with a real disk limited to 20
operations/s, the primary's shard stalled for 2.1 s, and every generator's connections with it. Cache misses and write-back
still need that disk. A primary now transfers its leadership when a committed entry stays unsynced for 150 ms. At 15 shards the
same fault then cost 141 ms, no more than other shards saw.

The first version looked only at the primary's lag. In simulation, three equally slow disks with jitter then passed the
leadership around and left the set without a primary for 11 to 36% of the time. The followers must now commit five times during
the wait. A member with a slow disk can still win an ordinary election, as one did at 60 shards.

## The election storm

The first attempt at 60 shards fell below half of its 750,000 operations/s within a minute. One shard fell behind, so the
generators' 40,000 connections all came to wait for it. Each new primary was deposed after 0.5 to 1.3 s: 27 terms in 38 s. Neither
15 shards nor the simulator had shown this. Two costs grow with the number of routers:

| Cost | Change |
|---|---|
| A primary served every readable request in one turn, before any heartbeat. At 40 µs each, that backlog takes 1.6 s. | The connections share 1,024 frames per turn. |
| Routers connected to a follower only when they lost the primary. A mutual TLS handshake costs about 4 ms of CPU in the client, and the successor had 200 to perform during its election. | A busy router keeps a connection to each follower. |

The handshake cost showed first in `waybill cluster status`, which reported 164 of 183 members as unreachable. Its deadline now
grows with the cluster.

The two changes were measured only together, and the causes are inferred from logs and code, not from a profile of the storm.
With both, the same cold start at a 200 ms timeout kept about the full rate. Shards on the most saturated machines still held
repeated elections for a minute, so the storm is contained but not gone. The ten-minute run predates both changes, and avoided
the storm with a timeout of 1,000 ms.

## Failover

A killed primary at 3 shards, 12,500 operations/s per shard:

| `election_timeout_ms` | Election after | Longest request |
|---|---|---|
| 300 | 315-380 ms | 541-616 ms, four kills |
| 200 | 210-250 ms | 395-434 ms, three kills |

The remainder is the successor's CPU time for the requests that queued meanwhile. A shorter timeout shortens both parts.

At 15 shards, one kill cost 981 ms and one pause 597 ms with a timeout of 300 ms, before routers connected to followers. With
both changes above and 200 ms, five kills cost 364-515 ms. The fault script also hit the successor three times: once at 3 shards
and twice at 15. Those double faults stalled their shard until a member returned, and are left out of the figures.

## A power loss of every server

After an outage of 3 s, the generator's requests waited up to 12 s, and one timed out after 30 s. I suspected internal
connections that were never reset. The logs showed otherwise: every set had a primary 0.6 s after its processes started, and
the promise check's sessions were moving ranges 0.4 s later. Both causes were in the generator's connections.

| Cause | Evidence | Change |
|---|---|---|
| 1,200 connections logged in again from two threads, and each derived its SCRAM keys | Reproduced on one host: 9.2 s, with both threads saturated | The keys are cached, as drivers do: 7.0 s (one run each) |
| A request was in flight to a router that lost power. The client sent nothing more, so nothing provoked a reset. | It was sent at the moment of the loss. A mock server that forgets the connection reproduces it. | A keep-alive probe after 5 s: the request fails over after 5.1 s |

Most of the remaining time after the restart is TLS key exchange. These machines' OpenSSL configuration prefers P-384, at
1.0 ms per operation against 0.04 ms for X25519, and each side needs two. That is also why a handshake costs 4 ms above.
Waybill follows the host's configuration.

## Two runs at 60 shards

| | First | Second |
|---|---|---|
| Settings | `election_timeout_ms=1000`, `group_commit_interval_ms=3` | Defaults |
| Operations/s of 750,000 | 728,370 | 750,057 |
| Server cores | 109.6 | 102.0 |
| Echo p50 / p99 | 31 / 90 ms | 11 / 68 ms |
| Read p50 / p99 | 44 ms / 37 s | 13 / 108 ms |
| Failed requests | 38,097 timeouts | 53,649 refusals |
| Killed primaries' stalls, at a timeout of 200 ms | 439-582 ms, three at once | 1.0-3.5 s, six at once |
| Paused primaries' stalls | 522-838 ms | 0.5-4.3 s |

Between them came [a limit for stalled shards](shard_isolation.md), [the spreading of primaries](primary_placement.md),
[the adaptive election timeout](election_timeout.md), the second round above, and changes to storage. They were not measured
separately at this size. The balancer moved 8 primaries before the load began, and no script did.

**Failovers became worse.** Elections still took 0.2 to 0.3 s, so the time is in the successor. Even two planned transfers cost
1.5 s. My suspicion is the storage change by which followers cache fewer documents and write around the page cache. Three
clusters of 3 shards with 0.7 GB each ran at the same time, with three kills each:

| Build | Longest request |
|---|---|
| Before the storage changes | 396, 397 and 467 ms |
| After them | 430, 509 and 617 ms |
| After them, with every member's table files read into the page cache before each kill | 351, 408 and 450 ms |

So a cold page cache costs about 100 ms at 3 shards. That it costs seconds at 60 shards, where a primary's machine has less spare
capacity, is plausible but not shown: I took no profile of a successor there. The rehearsal at 3 shards had a stall of 855 ms, which
I put down to two primaries on one machine. It should have prompted this comparison before the full run.

Commit 8e213e7 then made followers' caches warm by default. Side by side at 15 shards, the median stall of eight failovers fell from
1.6 s to 0.55 s at equal CPU, which supports the suspicion. One stall of 1.8 s remained, and five of the eight exceeded 500 ms.

**A long stall still reaches other shards.** Their longest requests rose to about 2 s, timed from when they were sent, so they did not
wait for a connection. After a retryable error the generator opens a connection to the next router, where a driver would have a
pool. Those TLS handshakes on the routers' one core are the likely cause; this was not profiled either.

**One host.** The load of 3 shards on one guest with 8 cores, generator included, is no measure of Waybill's own latency: it needs
about 7 of them. Of three such runs, two had a read p50 / p99 of 1.3 / 63 and 4.0 / 74 ms, and one fell behind.

## The rehearsal with work classes and pacing

The runs above used 6 member machines per 3 shards, the optimized build and leases. The last at 60 shards completed 750,057 operations/s on
102 cores (136 µs per operation), with 53,649 refusals, 9 elections without a fault, and failovers of 0.5 to 4.8 s, or 30 s in a
partition. The runs below used the release build, with `benchmarks/multi_host.sh` and its schedules. They cost 176 and 196 µs per
operation, and followers 62 µs in place of 25. The builds, the data size and the machines differ, and no run separated those from the code.

### A primary never recovered from one backlog

An earlier rehearsal had a second stall of 0.65 to 1.3 s after a partition healed. The first run here had such stalls for a minute after
a kill, up to 3.1 s. The stall records named `bulk_queue`, although the load has no bulk work. [pacing.md](pacing.md#a-busy-primary-stayed-unpaced)
has the cause and the fix. One run of `failovers.txt` per row, at 3 shards; the first two used the same machines:

| | Longest request | After the partition of a third healed |
|---|---|---|
| Before, 6 member machines | 3,138 ms | 814 ms |
| Fixed, 6 member machines | 812 ms, in the cut from the routers | 549 ms |
| Fixed, 9 member machines | 768 ms, the same | 185 ms |

With 6 machines, the remaining stalls were `point_queue`, while both members of the primary's machine wrote 80 to 170 MB/s of
tables, or while a follower caught up. So each member now has its own machine. Routers and generators suffice with 3 cores at 3 shards;
at 15, routers had 4 and were 42 to 58% idle.

### 15 shards

The second stall came back, at 0.6 to 0.9 s, and every record was `point_queue`. A sampled primary's loop ran for 75% of the time and waited for
a CPU for 20%, while its machine had more than one idle core and the tunnel's threads ran at nice -10. Its profile was flat: 30% in the
kernel, 6% in RocksDB, 6% in the value cache's LZ4, and no function above 5.4%.

The one election without a fault was `primary_stalled`. The host withheld CPU time, requests queued for 1.9 s, and a router's question is point
work, so routers reported the primary as silent. The successor's longest queue was 253 ms.

That is why I left the detection of a cut from the routers at 0.7 s: 100 ms until the first question, 300 ms of silence, and 200 to 300 ms of
reports. A target of 500 ms needs about 400, and would replace overloaded primaries sooner. The question should first be control work.

Two flaws of the measurement:

- The generator reads range ownership when it starts, and the balancer moved ranges in the idle 25 s between runs. So one shard's stall also
  appeared under up to six others. The routers' `slow_operation` records showed the real shard. The generator should read ownership later.
- One of ten generators missed the start of the power losses, so they ran at 90% of the load, and its tenth of the shipments was not
  verified at the end. The other 10,156,523 were.

### Bulk work overtakes queued point requests

Beside `mongorestore` at 15 shards, the primary's point requests waited 2.1 s and its bulk tasks 15 to 40 ms. Shares assume that point work
needs less than 80% of the loop. A prototype added this to the predicate in `Scheduler::run_ready_tasks`:

```cpp
if (each == WorkClass::bulk && has_ready_task(WorkClass::point) &&
    get_queue_delay(each) < statistics_.max_queue_delays[WorkClass::point]) {
  return false;
}
```

Three alternating runs of 20 s at 3 shards, each just after a restart of all nodes:

| | Read p99, ms | Longest request, ms | Documents restored |
|---|---|---|---|
| Shares alone | 108, 145, 207 | 225, 242, 315 | 250,000 in 19 s; 226,000; 168,000 |
| Prototype | 105, 81, 71 | 135, 128, 155 | 196,000; 237,000; 235,000 |

The 10 s before each restore had a p99 of 51 to 152 ms, so the noise is as large as the gain. It is not in the code, because it starves
bulk work under a lasting overload.

In its place, bulk work is charged once per millisecond that point requests wait, up to 16 times. One run of 15 s each, at 3 shards:

| | Read p99 before / during the restore, ms | Longest request, ms | Documents restored |
|---|---|---|---|
| Shares alone | 68 / 156 | 251 | 126,000 |
| **The charge follows the delay** | 60 / 91 | 188 | 109,000 |
| That, in the optimized build, just after the load | 126 / 126 | 229 | 159,000 |
| That, with the loops at nice -11 | 92 / 99 | 266 | 111,000 |

All four cost 171 to 180 µs per operation, so neither the optimized build nor the priority relieved the primary.

### A run at 15 shards that fell behind

d7f471a ran the steady load on 76 machines with 3 cores each, where routers had had 4. It completed 140,005 of 187,500 operations/s, with 584,155
refusals and timeouts, one election and no wrong answer. It was behind from its first second and never caught up. The echo's p99 was 45 ms.

- The hosts withheld 33 and 29% of two primaries' machines. Six other primaries used 0.79 to 0.90 cores at three quarters of the load, and their
  machines spent about 40% in the kernel. The two stall records that I read were `point_queue`.
- My guess is a state that sustains itself. A generator with a backlog sends each request at once, the routers take that for a closed loop and stop
  pacing, and unpaced primaries cost more than their core. I did not record `waybill_loop_paced`, and the routers' logs were too large to fetch.
- A regression since the earlier run is not excluded. At 3 shards, the commit of the table above cost as much as its predecessor, but it lacked
  [three later changes](router_neighbours.md#three-neighbours-without-a-margin).
- The generators missed the start of the fault schedule, because they were still draining. So the failovers in the manual are the earlier run's.

[Runs on one host](bugs/backlog_after_pause.md) did not confirm the guess.

## A quarter of the peak beside slow machines

**Question.** With admission control, the point paths and I/O threads, does a quarter of the peak hold on separate machines while three primaries' machines lose a third of their CPU
time? One host cannot answer it: it has 32 cores for what took 37, and neither tunnels nor uneven machines. The same run tries the faults and the spares of the full run, in `slow_hosts.txt`.
It needs 15 shards and 50 routers, because the last run fell behind only at that size.

Commit 10398c1 ran once on 47 KVM guests with 206 cores: 15 of 6 cores with three members each, 20 of 4 cores with the routers, 10 generators, one host with three spares, and one for the set-up.
The settings were `cache_bytes=128MiB`, `log_window_bytes=256MiB` and `dead_member_timeout_ms=15000`. [The manual](../docs/performance.md#separate-machines) has the figures.

**Answer: it holds.** The slow machines caused no election and no refusal, and no primary's loop was awake for more than 47% of the run. Spares replaced the three members of the destroyed host.

- The 99 µs are 40 of the routers, 24 of the primaries and **35 of the followers**, counted by role without the nodes that were killed, so the total is somewhat low. Release 0.2.0's
  predecessor took 196 µs in a run with other machines and a longer duration, so this is no paired comparison. Four times 18.5 cores is 74, a lower bound for the full size.
- One generator of ten had a request above 150 ms in 68 of the first 135 seconds, and the others in none. It also had all 210 refusals, and one router host logged six times as much as the others.
  I take that host for the cause of the echo's p99 and of the long requests to unaffected shards, but did not confirm it. So the run **cannot show** that a stall stays within its shard.
- **Missed:** beside the slow machines, the read p99 exceeded the echo's by 11.4 ms, where 10 are allowed. A paused primary stalled its shard for 847 ms, and one cut off from the routers for 898 ms,
  where about 670 are allowed.
- After each failover the balancer moved another shard's primary. Once that primary [moved back](primary_placement.md#a-host-that-has-just-lost-a-primary) 0.4 s later.

## The whole peak

**Question.** Does the final design carry 750,000 operations/s for ten minutes on 60 shards, 200 routers and 50,000 ranges, within 85 cores and the latency targets? Under that
load, does each failure stay within its stall target and lose no write? The quarter cannot answer it: a link there carries four times as many requests, a primary has a quarter of
the routers, and the earlier election storm appeared only at 60 shards. One host has too few cores.

The smallest cluster is four times the quarter's, with a spare host in each zone: 184 machines and 822 cores, for under half an hour. `steady.txt` runs first, and then `peak_faults.txt`.

What had to change for that size:

| Problem | Change |
|---|---|
| A generator kept a histogram per shard, second and kind: 72,000 per thread, an estimated 400 MB | `--omit-shard-intervals` |
| The results must fit in about 1 MiB per host | Each second's figures are rounded up to milliseconds, and `collect` samples frequent log events |
| A generator that missed its start had already deleted its history, so its shipments could no longer be checked | It deletes the file just before its first write |
| Finding a fault's target ran `cluster status`, with about 400 TLS handshakes, in the 3 s before the fault | It reads the metrics of the set's three members |
| A generator counts a moved range for its former owner, so a stall appeared under other shards too | The summary leaves out the shards that gave a range to a stalled one |
| The capacity is unknown beforehand, and measuring it would take another run | `--rate-step` offers 1.5, 2.25 and 3 times the peak in one run |
| The simulated power cut leaves tmpfs intact, so members would take it for a restart of the process | The markers are deleted before the start |

### The first run

Commit 022c9dc, on 184 machines with 822 cores, for 325 core-hours. **No answer was wrong and no write was lost**: 39.4 million shipments were verified after all faults. **Every other target was missed.**

| Measure | Result |
|---|---|
| Ten minutes without a fault | 742,785 of 750,000 operations/s. 4.3 million requests were refused, and 8 primaries handed over as `primary_slow`. |
| p50 / p99 of an echo, a read and a write | 13 / 97, 46 / 836 and 51 / 967 ms |
| Server cores | 103.6: routers 42.9, primaries 37.6, followers 22.9 |
| A killed, paused or cut-off primary, twice each | 993 and 1,159; 853 and 720; 1,223 and 1,657 ms. Five of the six elections took 0.22 to 0.30 s. |
| Cut from the routers; a frozen disk; a destroyed host; a host's power | 1,196; 362; 1,243; 969 ms |
| A zone | 3.7 s, 720,000 refusals in a minute, and no spare used |
| A collection dropped and recreated three times | Correct |
| 1.5, 2.25 and 3 times the peak | 0.99, 0.97 and 1.08 million operations/s. The generators' connections were exhausted, so this is a lower bound of the capacity. |

**Primaries shared hosts.** 15 of the 60 hosts had no primary, and others had two or three. The shards that refused requests came in the groups that share three hosts: 12 and 32; 16, 36 and 56; 9, 29 and 49.
The fastest shards had a median read of 23 to 28 ms, and the slowest six, all in those groups, 89 to 120.

The cause was in `plan_domain_moves`. It dropped any chain of transfers that made the zones less even. With one member of each set in each zone, every transfer changes zones, so once the zones were even it
could do nothing. The quarter had no named zones, and the tests had no case in which all moves cross zones. A unit test with this layout and random elections gave the same 45 hosts at its first seed.

| Option | Verdict |
|---|---|
| Allow the zones to become uneven by one, and let the next plan repair that | The two steps can undo each other for ever |
| Search for a negative cycle in a flow network with convex costs | Complete, but the first cycle found need not have the fewest transfers, and each shard may move only once in 30 s |
| **Let a chain continue from another host of the same zone**, if that host has more primaries | Chosen. All of 100 random starts reach 60 hosts in at most 40 transfers, and a returned zone takes exactly 20. |

**Slow hosts** lost 30 to 44% of their CPU time to the hypervisor, and their primaries shed requests for minutes before they handed over. [admission_control.md](admission_control.md) covers that mechanism.

**Three generators of 40 had a backlog** of seconds, which sets the p99; the others had 260 to 500 ms. Their 2,000 connections covered a mean latency of only 107 ms, and their hosts were three quarters busy. They now have twice the connections and a fourth core.

**Spares were slow.** The destroyed host had three members of 0.7 GB. A rebuild copies from the primary, although the other follower's loop was 90% idle.

- One copy took 45 s. That is 16 MB/s, half of the lowest I/O budget. The other two came from one host with two or three primaries, ran at about 5 MB/s by the spare's free space, and had not ended after 114 s.
- The finished spare was not promoted in the next 68 s, all of them in the overload and its backlog, when commits took 100 to 500 ms. A promotion requires that each follower was heard within 100 ms, and that the
  learner is within 200 ms of the commit index. That this prevented it is inferred, not reproduced.
- Copying from a follower is the obvious remedy. But only the source keeps its log for the learner, which pulls from the primary, so it is not a change of one line, and I did not make it.

The last fault, a power cut of all members, therefore hit three sets with one dead member and two rebooted ones. As documented, they waited for `trust-disk`. The config service waited for them too.
After that command, every shipment was verified. The schedule now cuts the power before it destroys a host, so that the two faults are measured separately.

One mistake was caught only by a trial with a synthetic report: jq 1.6's `|=` is quadratic in an object's keys, and took 133 s for one generator's report. A script in Node takes 0.5 s.

### The second run

**Question.** With one primary on each host, and with primaries that leave a slow host sooner, does the whole peak hold without a refusal, and what do failures then cost? Both faults appeared only
with uneven machines at this size. The generators have a fourth core, so the cluster has 862.

One of its rehearsals on an overloaded host left a quarter of the requests failing after a simulated power cut, and I had deleted its logs. That script restarted members without waiting for the killed
processes to end, so it may have skipped one. With the wait, nine of nine rehearsals recovered.

Commit a0a1167 ran for 358 core-hours. [The manual](../docs/performance.md#separate-machines) has its table. **Answer: no.** Again no answer was wrong and no write was lost, and this time no fault needed an operator.

| | First run | Second run |
|---|---|---|
| Operations/s without a fault | 742,785 | 747,887 |
| Refusals | 4.3 million | 1.3 million |
| Hand-overs from slow machines; transfers by the balancer | 8; 8 | 27; 78 |
| Echo p50 / p99 | 13 / 97 ms | 13 / 285 ms |
| Read p50 / p99 | 46 / 836 ms | 34 / 361 ms |
| Median read of the slowest and the fastest shard | 120 and 23 ms | 56 and 27 ms |
| Server cores | 103.6 | 103.4 |
| A killed, paused or cut-off primary | 0.7 to 1.7 s | **1.0 to 2.4 s** |
| A zone | 3.7 s | 3.8 s |

The machines differ between the runs, and the changes to the planner, to the hand-over and to the generators were measured only together. The write target is met only because the echo's p99 tripled.

| Miss | Cause | Evidence |
|---|---|---|
| Refusals and elections | A primary sheds while its host is slow, and then hands over. | 18 of the 27 hand-overs left five hosts, of which four lost 15 to 20% of their CPU time on average. The 12 s around each hand-over, 45% of the run, had 71% of the refusals. Half of all seconds had none. |
| The same, repeated | **The balancer undoes the hand-overs.** A set's three hosts have three primaries, so a hand-over leaves one with two, and the balancer evens that out after the host's back-off. | 23 transfers went to a host that had lost a primary as slow, and one host lost six. With the new exchanges, a hand-over cost about three transfers, partly of healthy shards. |
| Read p99 | Probably the tunnels. A read passes its primary's four times, because of the quorum, and an echo twice. Shedding shards add to the tail. | A `find` spent all of its mean of 34 ms waiting for the shard, and a log sync took 1.9 ms. The generator with the worst echo had a read p99 of 2.3 s, and those with the best 170 ms. The wait was not divided further. |
| Cores | An operation costs more on these machines, and at this fan-out. | Routers took 57 µs, against 40 at a quarter and 50 in one host's slice with TLS. Members took 81 µs, against 59 at a quarter. The build was not the profile-guided one, and nothing was profiled. |
| Stalls | Not the elections, which took 0.14 to 0.44 s. Probably the successor's backlog, on a host that already has a primary. | Requests of 2.1 s also occurred without a fault, so this run cannot show whether a stall stays within its shard. Why the stalls grew is not established. Since the first run, a backlog waits for up to 3 s instead of being shed. |

The capacity was about 1.17 million operations/s, so the steps offered 1.0, 1.4 and 1.9 times that, and the completed rate held. But 59 primaries handed over during the overload and its backlog, although the whole cluster was
overloaded. With the generators' own backlog, the p99 of the last step was 9 s.

The spares' copies of 0.73 GB took 76, 86 and 113 s, and each spare was promoted within 2 s, even under overload. So the first run's late promotion did not recur.

The next step is one decision instead of two: the balancer should weigh each host by the load that its members report they can serve, and not count primaries. More hosts than three per group of sets would give it somewhere to go.

## Not tried

- The whole peak on dedicated machines with a real network, with 67 GB per shard, or with routers and clients in the lost zone.
- Preferring, in an election, a successor whose machine has no primary.
