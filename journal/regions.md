# A copy in another region, and pinned key ranges

## Non-voting members

A voter in a far region costs nothing while the two near ones answer, but becomes the write path when one of them fails. Five voters would also break the proof that a recovering member needs, which holds for at most four.

A non-voting member is therefore the learner of a replacement that is never promoted. Replication already counted learners in no quorum. What had to change was every place that took a fourth member for a replacement in progress: the spares' policy,
the two shortcuts that ask only one follower, the four slots of the restart marker, and the count of former members that `reset-shard` needs.

| Bound on its lag | Outcome |
|---|---|
| Heartbeats, as for a voter | Wrong. A voter and the primary together intersect every quorum, but a deposed primary can still reach the copy. |
| The primary confirms each heartbeat with a quorum exchange | An exchange per heartbeat on every set, also without readers. |
| **The copy asks for a confirmed commit index** | Chosen; a lagging voter already did. It asks in the background from a quarter of the bound on, so steady readers do not wait for the round trip. |

The simulator adds one at random. Of 450 seeds that emphasized this, 314 did so, and none failed.

Only `force-members` promotes it. The markers of the voters do not hold its disk epochs, so a promotion by `replace-member` would need a proof of its own.

A tester (a model) emptied the voters' disks, and `reset-shard` and `accept-loss` gave up writes that the running copy held. Those commands, `trust-disk` and `recover-config` now refuse while a copy has applied more than the voters hold.

`force-members` ended by registering the new members, which waited until the shards had confirmed the catalog. After the loss of a region no other shard has a primary yet. An update of a registered shard's members now waits for nobody, like the config
primary's own polls.

## Pinned key ranges

| Option | Outcome |
|---|---|
| Give each policy a constraint on its recipients | Three policies change, and a zone on one small shard looks like an imbalance for ever. |
| Scan the routing table for misplaced ranges | Up to 500,000 ranges in each round, and no sizes by which to bound a move. |
| **Divide each shard's statistics by zone, and run the unchanged policies on each part** | Chosen. A shard outside the zone looks like one that is being removed. |

The ranges are in the collection's record, so a rename, a drop and a backup carry them. A first version lost them in `recover-config`, after which the balancer would have spread the keys. The shards now log them with the list of shards, which is why their size is limited.

## Under the main job

`benchmarks/zones.py` ran each case once on three shared CPUs of an overloaded host, with 1 ms between zones, 60 ms to the far region, TLS and about 10,000 operations/s, which was 45% of the capacity. No request failed, and every answer was correct.

| Case | Result |
|---|---|
| Six members destroyed in turn, then every node restarted | A replacement took at most 5.6 s, of which 3 s are the timeout. The longest request took 1.6 s. No router logged one above 0.6 s, so we attribute it to the generator's reconnections to a restarted router. |
| The zone with every primary lost for 20 s | The longest request took 290 ms, the zone caught up in 3.1 s, and no spare was used. The p99 targets were missed before the loss too, so this run says nothing about them. |
| The region lost | The two shards lost 31 and 42 entries. Promoting the three sets took 10 s. |

### Why a read across zones takes 10 ms

The read p99 exceeded its target even before the zone's loss. With every primary in a zone without routers, a read crosses zones up to three times: from the client to the router, on to the primary, and to a follower
for the quorum. Pacing adds its ticks to that. Two alternating runs each, at 6,000 operations/s on four CPUs of an overloaded host, where only the medians are usable:

| Round trip between zones | `pacing_period_ms` | Read p50, ms | Write p50, ms |
|---|---|---|---|
| 1 ms | 3 | 9.1, 8.7 | 15.9, 15.2 |
| 1 ms | 0 | 5.2, 5.4 | 5.4, 5.4 |
| 0 | 3 | 5.6, 5.7 | 12.4, 12.3 |
| 0 | 0 | 2.5, 3.6 | 3.7, 4.7 |

So the links take about 3 ms of a read, pacing about 3 ms, and the work and the benchmark's packet forwarders, which used half a core, the rest. No queue is involved. Later runs with periods of 1.5 and 1 ms
had medians of 7.6 to 9.2 ms, and so showed little gain, but they did not alternate with these.

On a quiet guest, the zone's loss then ran once with each of two periods. Neither had a failed request or used a spare.

| `pacing_period_ms` | Read p99 before / without the zone / after, ms | Write p99, ms | Longest request |
|---|---|---|---|
| 3 | 11.3 / 11.1 / 10.6 | 17.3 / 16.9 / 16.3 | 261 ms |
| 1.5 | 10.2 / 10.0 / 9.9 | 14.9 / 15.0 / 14.7 | 265 ms |

So the loss does not change the latency, and halving the period gains only 1 ms. The target of 10 ms remains missed. A period of 0 was not run on the quiet guest.
