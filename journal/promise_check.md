# An independent check of the promises

## Problem

The simulator and its checkers were written together with the protocol, so they can share its blind spots, and they never
run RocksDB, epoll, TLS or a real driver. The check in `tests/promises` was written from the promises and the manual alone.

## Options

| Option | Result |
|---|---|
| Pairwise rules over the order of events in each list | Rejected on paper: deletes, drops and unknown outcomes each need special cases, and a missed case is a silent gap |
| Search all orders per key, with the observed lists as the only possible states | Chosen. 153,154 operations are checked in 12 s on a 2-core machine. Follower reads fit the same search, with an earlier start and a predecessor in their session. |
| Let the driver retry | Rejected: the history would lack the attempts, so "refused" could not be told from "unknown" |
| Unconditional deletes | Rejected: one delete with an unknown outcome could explain any later lost document. Deletes name the documents that they may remove. |

## What the runs found

| Commit | Faults on separate machines | Operations | Violations |
|---|---|---|---|
| Before 933929f | Power loss, wiped and old disks, partitions, slow disks, one at a time | 164,430 | 0 |
| 933929f | The same, overlapping, and clock jumps | 153,154 | 0 |
| 9fd1203 | Corrupt and full disks, power loss, partitions, clock jumps, 18 backups | 244,639 | 0 |
| 676c23e | All of these, one at a time | 437,236 | 0 |
| a3bb016 | Power loss, wiped and old disks, partitions, slow disks, one member per machine | 734,656 | 0 |
| 8e213e7 | The same with three members per machine, stalled shards and long index builds | 654,080 | 0 |
| 728e514 | The same schedule, with 2,042 moves that shards admit from their append (details below) | 693,595 | 0 |

No history held a wrong answer. Two things contradicted the manual:

- A member that met a corrupt block while it applied a log entry exited, but did not set the data aside at its next
  start, and exited again. Only the logs of the third run showed it; clients were served by the other two members.
  Fixed in a0b0bbb.
- A scan whose index is dropped gets code 175, as in MongoDB. The manual gave that code only for dropped collections. The
  checker now accepts it when a `dropIndexes` of that collection overlaps the scan.

## Resumed index builds and stalled shards

A build logs its position after 131,072 documents and the largest collection had 16,384, so no build had ever resumed under the
check. The collection `indexed` closes that gap. Each extension was then run against a server with a deliberate bug:

| Bug in a copy of the sources | Report |
|---|---|
| A new primary marks a resumed build as complete | An index counts 252,258 of 320,000 documents; a look-up misses a document |
| A sorted run keeps the entries of documents that changed after they were read | An index counts 18 replaced values |
| Code 462 for a write that may have been applied | An event that was reported as not applied is read |

The index test also found a crash in the unchanged code. A primary that was paused during a build fell off the log and
rebuilt. When it installed the checkpoint, the old engine's thread was still deleting table files, so the removal of that
directory failed and the member exited. No client got a wrong answer. With the fix, 3f56aa9, 150 kills and pauses during
builds caused more than 100 rebuilds and no exit.

## The review from 4a9c4da to 728e514

A reading of every commit found two defects that neither this check nor the simulator had reported:

| Defect | Evidence | Fix |
|---|---|---|
| A projection after `$sort` or `$group` charged all documents to one work limit | A valid aggregation over 160,000 documents of 42 fields failed with code 96. The checks' collections are too small for that. | 80688fc |
| Ending a donation waited on the event loop for its read-ahead job | From the code; not reproduced | 95dadac |

The machines use TLS, which copies large messages, so they do not run the `sendmsg` path. The local fault tests do. They passed on
the `asan` build of 5cb3814 without a sanitizer report, with leak detection off.

## Change streams and point-in-time restores

| Option | Result |
|---|---|
| Feed each change into the search for a linearization, as a read | Rejected on paper: a stream may lag without bound, so the search could place a duplicate or a gap anywhere |
| Replay each stream, and compare it with the writes, the versions that were read and the final scans | Chosen. An update's `count` gives its position in the document, so a gap shows even for a write with an unknown outcome. |
| Decide "before `T`" by each reply's `operationTime` alone | Sound in one direction only: the manual defines a write's time as its change's `clusterTime`, and a retried or multi-document write replies with a later one |
| Bound it by the replies, and decide the rest by a stream | Chosen. The bounds do not depend on the streams, which share the shards' change records with the archive. |

One round of the test with long logs reported each of three deliberate bugs in the server:

| Bug | Report |
|---|---|
| A stream releases a change before every log has passed its time | An update with `count` 4 follows one with 2 |
| A migration's copies appear in streams | An insert of a document that exists |
| `roll-forward` includes the time of `--before` itself | One document differs from the streams |

With logs of 8 MiB, the moves of the 64 MB collection trim the log within seconds: one run had 14 errors 286, and four of its six
roll-forwards met a gap. Those tests therefore check many short streams, and one test has logs of 256 MiB and accepts neither.

The first runs found that an archive could end for good at the removal of a shard. The archiver gave up on a removed shard after
one failed request, and reported it as complete. Three of four runs of the topology test, which stops that shard for a second, hit it.

The test that destroys two disks began to time out when members learned to refuse an election that their markers contradict. The
system was right: two markers named acknowledged entries that no disk held. The test now also deletes those markers, as the loss of
the hosts would, and still requires the check to report the lost writes.

## The local run of ac5e7d4

The release build ran `faults.test.js` on up to six local clusters at once, on a shared host with 32 AMD EPYC cores. Each cluster had
three shards and three routers, without TLS. The runs were:

```sh
NODE_OPTIONS=--max-old-space-size=16000 PROMISE_ROUNDS=N node --test --test-name-pattern PATTERN tests/promises/faults.test.js
```

| `PATTERN` | `N` | Seconds of faults |
|---|---|---|
| `streams and` | 40 | 528 |
| `killed, paused`, two processes | 12 and 8 | 561 and 374 |
| `index is` | 25 | 414 |
| `shards and members\|config service is down`, five times | 1 | 148 |

| Recorded | Count |
|---|---|
| Operations, each statement of a batch counted; 243,712 load the collections | 1,171,819 |
| Completed / refused / unknown outcome or failed read | 1,142,967 / 12,533 / 16,319 |
| Completed moves / splits / merges / drops / builds on 320,000 documents | 8,147 / 1,968 / 1,116 / 758 / 92 |
| Changes that streams returned / attempts to open or resume a cursor | 685,618 / 3,834 |
| Backups restored / point-in-time restores | 80 / 84 |
| With logs of 8 MiB: errors 286 / roll-forwards refused for a gap | 112 / 76 |
| In the members' logs: elections / rebuilds | 807 / 183 |
| **Violations** | **0** |

| Fault | Count |
|---|---|
| Primary killed / paused; follower paused | 158 / 191; 43 |
| Whole replica set killed | 57 |
| Router killed / paused | 94 / 66 |
| Empty / old disk | 49 / 47 |
| Member moved to another disk and marker, and back | 40 |
| Table file corrupted, each detected and repaired | 40 |
| Jump of one wall clock | 120 |

The totals omit the sixth process, `stalled shard` with `N` = 18. It failed after 8 minutes, without its final scans, because one pause
of a shard gave fewer than the 200 refusals that the test waits for. That shard was blocking a drop, and requests for a collection that
is being dropped wait until their deadline instead of getting code 462. The only reports on its 239,641 operations come from the
missing final scans.

c7729ad, which changes when the write-back wakes, then
had two short runs with 120,360 operations and no violation.

The stalled-shard test, run for 18 rounds, timed out in one pause of 60 s. None of the writes to `churn` was refused, so the paused
shard owned none of its keys, and the shard blocked a drop of `recreated`. Requests for that collection failed with code 262 after their 2 s
("timed out refreshing the routing table"), and so slowed the sessions that pick collections at random. No promise is broken, but the
limit on commands that wait for a stalled shard does not cover those that wait for a drop behind it. Neither the system nor the test was
changed. `check.js` reports 114 violations on that history: six collections without final scans, and 108 appends with a document that no
later primary read returned.

## The run of 728e514 on separate machines

Commit 728e514, the optimized build, with TLS and authentication, on virtual machines of four cores. `benchmarks/multi_host.sh`
started five shards and the config service on six machines, three members on each, and six routers on three more. The recorder
ran on a machine of its own, with `--seconds 455 --sessions 32 --settings FILE`. Settings were the defaults but for
`cache_bytes=16MiB` (64MiB on three shards), `log_window_bytes=8MiB`, `migration_chunk_bytes=64KiB` and
`balancer_primary_interval_ms=300`. For the check at peak load, see [the runs on separate machines](multi_host_before_0_2_0.md).

| Recorded | Count |
|---|---|
| Operations, each statement of a batch counted | 693,595 |
| Completed / refused / unknown outcome or failed read | 674,887 / 8,564 / 10,144 |
| Attempts refused with code 462, counted likewise | 2,430 |
| Completed moves / splits / merges / drops / index drops | 2,042 / 299 / 205 / 222 / 244 |
| Completed index builds on 320,000 documents | 99 |
| Backups restored and checked | 23 |
| In the members' logs: elections / raised election timeouts / primaries moved by the balancer / rebuilds | 144 / 12 / 32 / 86 |
| **Violations** | **0** |

| Fault, on a fixed schedule | Count |
|---|---|
| Every primary killed / paused | 2 / 6 |
| Power loss for 3 s, which discards unsynced writes and markers: one machine / a third of them / all | 2 / 1 / 3 |
| One member of every set restarted with an empty / an old disk | 2 / 1 |
| One member of every set paused for 30 s, after which every shard's member had to rebuild | 1 |
| A shard stalled for 8 s: all members paused / two killed | 1 / 1 |
| A third of the machines partitioned for 6 s: two-way / one-way | 2 / 3 |
| Disks limited to 20 operations per second: one / a third of them / all | 1 / 1 / 1 |
| The config service killed for 20 s, and the shards' primaries meanwhile | 1 |
| Loss, delay, duplication and reordering of packets | 1 |

Beside the recorder, `waybill bench --mix depot --rate 6000 --connections 1200` checked 2.8 million operations, with no violation
and no failed request. Its longest request took 9.8 s, on a stalled shard. Around the power losses of all servers the longest
took 9.1 s, and the recorder's writes paused for 3.7 to 4.1 s. Four pauses of the primaries within 10 s raised the
[election timeout](../docs/replication.md#timing) to its maximum of 0.8 s, so the elections in the next three partitions
ended after 0.9 to 1.0 s.

This run had no corrupt or full disk and no jump of a wall clock.

## The review from 9929134 to b405fa6, and its local run

One bug: since a write's steps extended its timeout, a search that concurrent writes kept invalidating never ended. Either its best match
changed during each scan, or a document changed during each background evaluation of a slow filter. Both lasted the test's whole 20 s with a
timeout of 2 s. Such steps no longer count as progress. The second case succeeded at 9929134, which evaluated the filter on the loop; it now
fails with code 262. Locking the documents would let it succeed, but a search can need several locks, in no fixed order. That was not built.

| Check | Result |
|---|---|
| Differential test at a550612, 50,000 commands from seed 770000 | No undocumented difference |
| The same for 100,000 from seed 780000, built with `large_document_bytes` 0, `slice_documents` 3 and `max_filter_duration` 20 ns, so that writes take the background paths | No undocumented difference |
| Two rounds of the first promise test on that build | 76,447 operations, no violation |
| 1,300 random updates of arrays of up to 12,000 initial elements under five indexes, in documents above 64 KiB | 38,370 index counts equal a scan's, the change events replay to the documents, and no entry outlives its document |

The check had no fault for two assumptions of `guarantees.md`: a corrupt log, and a follower whose clocks stop. Both were added. The first
run with a corrupt log failed, because the config service's archive had a gap of one second, at which the recorder could not find the
archive's end. That run's logs were not kept, and ten more runs had no such gap. One of them showed a member that had lost its log up to a recent
write-back and was then elected. A script then reproduced the gap: that member is the primary, the lagging member rebuilds from it, and the
archiver is behind. With the third member down, the archiver logs `archive_gap`; with it up, there is no gap. Waiting for a member that is
down could lose more than it saves, so the system is unchanged, and only that test accepts the refusal.
Since commit 4c0abbd9 the archiver does wait. `tests/regressions/streams/archiver_waits_for_only_intact_log.py` repeats this sequence, and accepts no gap.

The totals that the manual had are of b405fa6, in four sequences of tests that repeated for 24 minutes:

| Sequence | Tests, with `PROMISE_ROUNDS` |
|---|---|
| 1 | Processes and disks, 5 |
| 2 | Hosts, table files and clocks, 8 |
| 3 | Full disks, 8; frozen clocks, 12; frozen follower, 10; corrupt log, 12 |
| 4 | Stalled shard, 18; index builds, 6; topology; config outage; two lost disks |

All 34 runs passed. One of the 64 inverted bytes in table files caused no `store_damaged` entry, although `compare-members` then succeeded. The
logs of passed runs are deleted, so it is unknown whether that file was already obsolete.

## Wrong guesses

- **Sessions that pick routers at random are enough.** Once one router or shard is cut off, every session soon waits for
  it, so little traffic reaches the old primary or a stale follower. Sessions with a fixed router and a 100 ms timeout
  were added. Checking the second run against a lag bound of 1,000 ms in place of the cluster's 2,000 ms reports one
  violation, so the history does reach stale followers, but rarely.
- **An index look-up returns keys of one group only.** A whole-collection `updateMany` puts one event into every
  document, and the recorder's first version reported that as a violation. A look-up now lists the keys of the write.
- **A backup fails promptly when a whole set restarts.** One local run took about a minute longer for such a backup. The
  recorder ends a backup after 15 s.
- **The driver's timeouts end every command.** After a power loss of the routers, two writing sessions never returned. The
  Node driver 7.10.1 waits for a socket's `drain` event after a large request, and a close does not end that wait. The
  recorder now gives up on a write after 15 s and records an unknown outcome.
- **Any count in the index shows a missing entry.** The first version of the test missed the first deliberate bug. Its counts in
  a multikey index read every document and timed out. The test now counts a sixteenth of that index, and builds two indexes at
  once so that a position is logged earlier.
- **728e514 recovers more slowly from a power loss of all servers.** The generator's longest request there rose from 6.8 s in the
  previous run to 9.1 s. That compared different machines. On one set of machines, without the recorder and alternating the servers'
  binary at each restart, 8e213e7 took 7.6, 7.5 and 7.6 s, and 728e514 took 6.8, 7.4 and 6.3 s.
- **A write that starts after another has ended follows it in a stream.** The recorder ended each stream at a last write from a
  new session, and the stream then lacked part of the preceding `updateMany`. The manual orders only one document's and one session's
  writes, so that session now reads every collection first.
- **`compare-members` can be polled while other sets restart.** Three runs of three timed out in that loop, and the members
  were identical afterwards. The test now compares after each round of faults.

## The check of d7f471a

The manual's figures are of d7f471a. The longer run before it, on 2efac20, had 2,101,242 operations in 73 minutes of faults, and no violation.

## All promises on one cluster

Transactions had met only three kills and one move on real processes, global indexes no fault at all, and the Node recorder met partitions and power losses only on
separate machines. `tests/promises/whole_cluster/run.py` joins the recorder, three PyMongo workloads and the faults of `tests/regressions/history/load`. An independent
tester (a model) wrote it from the brief and the manual.

It kills each shard's primary twice, and lets a spare replace one. For 150 s it then overlaps 14 kinds of network fault with 19 kinds of process, power and disk fault,
each drawn once before any repeats. Ranges of every collection move meanwhile, those of the index entries too. The cluster has three shards and three routers.

| Promise | Source | Checker |
|---|---|---|
| Saved means majority; primary reads are linearizable | Brief, `guarantees.md` | `saved_means_majority`, `snapshot_isolation`, `long_documents` |
| Single owner: no write is lost or repeated across retries, moves, drops and recreations | Brief, `guarantees.md` | `single_owner` |
| Idempotent replay: members hold identical bytes | Brief, `guarantees.md` | `idempotent_replay` |
| Follower reads never go backward, and keep their lag bound | Brief, `guarantees.md` | `bounded_follower_reads` |
| A write that is reported as not applied never is; every error is documented | Brief, `guarantees.md`, `overload.md` | `refuse_dont_guess` |
| Every set recovers by itself, and no node exits | `guarantees.md` | `recovery`, `no_unexpected_exit` |
| Transactions and snapshot sessions have snapshot isolation, include every acknowledged write, and are durable; plain reads see a commit whole | `transactions.md` | `snapshot_isolation` |
| Any router reports a commit's outcome, also after a participant's failover | `transactions.md` | `repeated_commits`: every commit is repeated through another router |
| A stream has each committed write once and in order, also when it resumes on another router | `change_streams.md` | `change_streams`, `transaction_stream` |
| A transaction's events have one time, `lsid` and `txnNumber` | `transactions.md` | `transaction_stream` |
| A backup is one state with every earlier write, and with all of a transaction or none | `backup.md` | `consistent_backup`, `transaction_backup` |
| A roll-forward holds exactly the writes before its time | `backup.md` | `point_in_time_restore`, `transaction_roll_forward` |
| A global look-up finds every acknowledged write, and only matches; also with `$in`, in a snapshot and for a write | `global_indexes.md` | `global_lookups` |
| Of concurrent writes of a unique value exactly one succeeds, also in transactions | `global_indexes.md` | `unique_values`, `duplicate_key_errors` |
| Global indexes are valid after the faults and after a restore | `global_indexes.md` | `verified_indexes` |
| A spare replaces a dead member, and nothing is lost | `deployment.md` | `spares`, and all the others afterwards |

After a passing run, 16 mutations damage copies of the PyMongo histories, and each must be reported. `checkers.test.js` does that for the recorder's checkers. A run also
fails if it has no commit, move, backup or duplicate key error to check. `spares`, `recovery` and `no_unexpected_exit` are plain conditions without a mutation.

| Promise that this run does not check | Checked by |
|---|---|
| `overload.md`: goodput, latency, and shedding under a real overload | `tests/regressions/limits`, the simulator's load seeds, benchmarks |
| `security.md`: TLS, roles, revocations, credentials | `tests/operations/security.test.js`, `credential_rotation.test.js`, the simulator's `revocation` |
| `zones.md`: placement, tags, non-voting members, the loss of zones | `tests/regressions/operations` |
| Catalog commands take effect at most once; catalog witnesses; recoveries with consent | The simulator's `catalog`, `tests/regressions/identity` |
| Wrong and stopped clocks, corrupt and full disks, resumed index builds | `faults.test.js` |
| The time limits of retries and transactions, TTL | `tests/regressions/expiry`, the simulator |

### Results

Each run had four CPUs of a busy host, and its disks in memory. The full ones took 4 min 10 s to 4 min 22 s. "Operations" are those of the Node recorder.

| Commit | Seed, settings | Faults, s | Operations | Commits of several documents | Failed commits that another router answered | Global look-ups | Result |
|---|---|---|---|---|---|---|---|
| 3d34acb1 | 1 | 30 | 39,258 | 2,128 | 23 | 4,145 | Passed |
| 3d34acb1 | 2 | 110 | 58,548 | 3,929 | 51 | 7,838 | **Failed** `point_in_time_restore`: the third bug below |
| 3d34acb1 | 3, caches of 8 MiB, `snapshot_broadcast_shard_count=1` | 150 | 74,016 | 4,926 | 62 | 8,383 | Passed |
| bf190524 | 4, I/O threads always | 150 | 73,339 | 3,883 | 56 | 7,864 | Passed |
| b9cf5ede | 5, caches of 8 MiB | 150 | 73,702 | 4,871 | 62 | 9,268 | Passed |
| 977409f3 | 6 | 150 | 81,837 | 6,181 | 57 | 11,279 | Passed |
| ca3d3bc2, the last change to the product | 9 | 150 | 102,291 | 6,310 | 60 | 12,049 | Passed |

One run of 60 s used a server with six deliberate bugs at once. The last column is by reasoning, since they were not run apart. `transaction_roll_forward` and `long_documents` reported nothing in it, so only damaged
histories have shown that they can fail.

| Bug | Reported by |
|---|---|
| `snapshot_ignores_prepared` | `snapshot_isolation` |
| The coordinator tells a client that a logged commit was aborted | `repeated_commits` |
| `stream_passes_prepared` | `transaction_stream` |
| A backup applies the undecided prepares in place of the committed ones | `transaction_backup` |
| `entry_released_despite_claim`, `entry_removal_ignores_version` | `global_lookups`, `unique_values`, `duplicate_key_errors`, `verified_indexes` |

### Bugs of 3d34acb1

The random faults found one. The others came from reading the code, and each script's control passed. All are fixed, and the same scripts then passed.

| Bug | Script in `tests/regressions` |
|---|---|
| After all three config members were replaced, or a region was promoted, writes to a global index failed until the shards were restarted | `operations/shards_lose_replaced_config_service.py` |
| Old config disks were confirmed by a removed shard, so a read missed an acknowledged insert | `identity/old_config_disks_undo_shard_removal.py` |
| A roll-forward to just before a drop silently lacked that collection, if the backup had begun during the drop | `streams/roll_forward_omits_collection_before_drop.py` |
| After `accept-loss`, look-ups missed documents while the config service did not reach an index shard | `transactions/global_index_misses_rolled_back_value.py` |
| A valid ordered batch in a transaction failed with a duplicate key | `transactions/ordered_batch_ignores_global_unique_order.py` |
| A session's follower read went backward after a global look-up | `transactions/global_lookup_on_follower_goes_backward.py` |
| `collMod` accepted an entry collection | None; `tests/cluster/global_indexes.test.js` has the check |

Most are where a global index meets an older mechanism. Reading the later commits also showed that 1827205f and 0ca9eda3 had reverted ten others together with their tests, so no test failed. b9cf5ede restored them.

A differential test compared global indexes with an unindexed copy of 150 documents, with unusual values. Its first 10,000 commands showed nothing, and I **wrongly** concluded that the plans were right.
The next 44,000 or so, on 977409f3, found two bugs that 3d34acb1 has too. The promise check finds neither, because its look-ups bound only the first field.
Both are fixed in `plan_lookup`. Another 32,000 commands, 4,000 of them on 2,500 documents, then showed no difference.

| Bug | Cause | Script in `tests/regressions/transactions` |
|---|---|---|
| `$in` on the last field misses one document in 256 | The interval of a value ends with the byte 0xff, with which the document's hash can begin | `global_lookup_misses_inclusive_bound.py` |
| `$lt: {}` on a descending later field crashes the router | The plan has no interval, so the look-up has no shard | `empty_global_bounds_crash_router.py` |

### Suspicions that were wrong

These ran once on real processes, with scripts that were not kept.

| Suspicion | Test |
|---|---|
| Some read path ignores a transaction that is committed but not yet applied | A partition held a participant prepared, also through its failover. About 75 query shapes on primaries, on causal followers and in snapshots waited or were right. Backups held the commit. |
| The newer index types do not see a snapshot, or a transaction's own writes | The same shapes, compared before and after the writes |
| Late commits can exceed a reply's limit | Three concurrent commits of 30 MB reached a stream and a roll-forward |
| A global index does not survive a procedure | Renames, roll-forwards, `recover-config`, `reset-shard`, `removeShard`, two losses at once, a replacement of all of a shard's members |
| The queue of paced writes, paced I/O threads or compressed moves lose a write | Three checked loads of about a minute, under kills, pauses and power losses; 690,000 operations |
| Bulk work makes `MissLimit` refuse every point read | Four connections of batches on a slow disk: no read was refused |
| A group on the shard key is split by a move | 480 pipelines during 880 moves |
| A deposited marker can be withdrawn twice | 30 reboots with old disks, second withdrawals and paused holders: the set served the last write or waited |

## Upgrades, outages and races on 0.3.0

Each ran on real processes, on four CPUs of a busy host.

| Run | Result |
|---|---|
| `upgrade/rolling_upgrade_load.py` from cb28899: upgrade, rollback, upgrade, finalization and restart | No failed request and no violation, in 128,101 operations on 3d34acb1 and 389,797 on 0eb90609 |
| `routing/config_outage_load.py` for ten minutes | No failure in 366 rounds of 17 kinds of request on cb28899, nor in 431 rounds of 18 on df5842af |
| The tests of `scripts/check_races.sh cluster`, and eight regression cases, under ThreadSanitizer shortly before bf190524 | No report |
| `benchmarks/zones.py`, members and region, on b9cf5ede | No failed request or lost write while six members were replaced, with a longest request of 1.9 s. The promotion took 9.2 s and lost 32 and 33 entries of the two shards. |
| `benchmarks/zones.py`, zone | No failed request, a longest request of 278 ms, and no spare used. The p99 targets were missed before the loss too. |
