# The simulator and its checkers

## Problem

The promises have to hold under interleavings that tests on real processes reach too rarely, and a
failure has to be reproducible. 100,000 seeds had to be affordable, so a seed had to cost well under
one CPU-second.

## Decisions

**Clients speak the wire protocol to real routers.** The error labels, retries and causal times that
drivers depend on are then part of what is checked. A seed runs 8 to 23 nodes and completes
about 1,300 document operations in 0.3 CPU-seconds (mean of 2,500 seeds, on a busy host).

**Every write pushes a unique event, and the model's states are a trie of the lists that clients
saw.** A general linearizability search is exponential in the number of writes with unknown outcome,
and about 14% of the operations that are not refused end that way. With the trie, an observed write has exactly one
possible position, all unobserved lists are one state, and unobserved deletes are interchangeable.
The reductions could hide a violation, so a test compares the search with an exhaustive one on
20,000 small histories.

**A follower read is an ordinary read that may take effect up to the lag bound before it starts,**
but not before its session's previous operation. One search then covers linearizability, the lag
bound and session order. It also found a bug that separate checkers for primaries and followers
would have accepted (the second in the table below).

**Faults are triggered by messages as well as by time.** Each internal method is equally likely as a
trigger, so a step that runs once per migration is hit as often as a pull.

**One child process per seed.** A failed assertion or an endless loop then fails one seed and not
the batch. A single seed runs in the calling process, for debuggers.

## Bugs found

The first 1,500 seeds had 26 failures, with these causes:

| Bug | Symptom | Fix |
|---|---|---|
| The recipient moved a document out of a chunk in a step that ran again after a cache miss | A migration stored an empty document | The step is idempotent |
| Followers applied an entry that the primary had committed but not applied | A follower read returned a write, and a later primary read did not | Followers are told the primary's applied index |
| One copy of a duplicated request was refused as overload, and the other executed | A write reported as not applied was applied | A connection executes each call once |
| A repeat found its twin's uncommitted retry record, then timed out | The same | The outcome is reported as unknown |
| A router compared `afterClusterTime` with its own wall clock | A final error after another node's clock jumped | The router first learns the cluster's time |

Before any of these, the first test of the simulated network hung. g++ 12.2 miscompiles a coroutine
that has `co_await` in a condition and no local variable (GCC bug 106188); a source check now
forbids the construct.

## What passing seeds did not show

After those fixes 8,000 seeds passed with every probe reached. That was weaker evidence than it
looked: 3 of 25 deliberate bugs survived 600 seeds each.

| Surviving bug | Gap | Change | First caught afterwards |
|---|---|---|---|
| The follower lag bound is not checked | Every session was busy, so `afterClusterTime` always refused a lagging follower before the bound mattered | Sessions restart at random | Seed 57 |
| Reads ignore the fence | No fault kept a healthy donor from learning the decision | Partitions between a shard and the config service; delays by destination | Seed 1,240 |
| A superseded keyless attempt runs | Two attempts nearly always picked the same document | `findAndModify` sorts by a field that changes | Seed 1,362 |

On a later commit, e16240d, the same three were first caught at seeds 37, 474 and 41, and all 26 bugs
were caught. The first failing seed is one sample and varies this much, so a run of a few hundred
seeds says little about these mechanisms.

Line coverage (gcov, 700 seeds, about 95% of the executable lines of replication, routing, shard,
config and the router's read, write and dispatch code) showed more gaps: `findOne` by shard key,
projections, upserts without the shard key, a re-keying that fails, and an `updateMany` that fails
halfway. The workloads now send these. Most of the rest is input validation, users, backups and
`trust-disk`.

## Fatal errors

The first supervisor accepted any fatal error from a node that had ever had a disk fault, which would have hidden a failed invariant
on that node. It now accepts only the text of an injected error, or a corruption error on a node whose log or vote file was corrupted.
Damage to a store excuses nothing, except a read error between the steps of a checkpoint install.

## Wrong guesses

- A keyless update that answered "no match" for an existing document looked like a planner bug. It
  was the empty document of the first bug above.
- The check for leftover data failed on five seeds. All had a `removeShard`, and the failures ended
  when the check skipped unregistered shards: a removed shard is excused from later drops.

## The first 100,000 seeds

About 12,000 seeds had passed in smaller runs. Seeds 1000001 to 1100008 on `ccf1d6f` then gave seven failures, of three kinds.

| Seeds | Cause | Change |
|---|---|---|
| 1023812, 1030002, 1060743, 1069838, 1098126 | `moveRange` requests for one range named different recipients. Each pursued the goal "my recipient owns it", and the other started its next migration before the first saw that, for up to 1,900 moves. | A client's move that meets another's undecided migration fails with code 117. |
| 1047220 | During a slow disk, scans queued on the bulk lane, and the routers' retries added more. The shard ran them all, long after their deadlines, so for 30 s after the fault every new scan expired in the queue. | Scan requests wait for a permit, which they stop doing at their deadline. Multi-document and keyless writes still queue without one. |
| 1061266 | The recorder was wrong. A `find` with `limit: 1` was answered before one shard replied, yet was recorded as a read of that shard's keys, and the checker required a later follower read to be newer. | A key beyond the limit is not recorded as read. |

The recorder's change was reviewed separately. With either recorder, seed 1061266 has the same trace hash, and only the
old one reports a violation. The dropped records held no observation. They only forced the session's next follower read
of that key to be as new as their start, which the promise does not require of a key that was not read. The four
deliberate bugs about follower reads are caught at the same first seeds (1, 37, 59 and 516) with both recorders.

## The second 100,000 seeds

Seeds 7000001 to 7100008 on `e4cdb74` had two failures, both of bounded recovery. Neither cause was new, and the first
100,000 seeds had missed both, so a clean run of this size does not show that no such bug is left.

- **7022598: a deposed primary's refusal was final.** The config service polled a former primary for a re-keying. That
  member had never seen the collection, and answered "was dropped" without confirming its leadership. Its successor had
  already re-keyed the collection, so the shard's version stayed above the catalog's, and every request was stale for good.
  A schema operation now reports a failure only after a commit barrier, as writes do.
- **7035917: calls that expired before discovery began.** With a request timeout below `discovery_delay`, no call lived long
  enough to ask the other members, so a router kept calling a retired member. A call that expires unanswered now starts one
  round of probes.

## The third 100,000 seeds

The 100,000 seeds from 9200001 on `e3dc874` had one failure, 9258147, and the check was wrong. It compared an index read with a
scan before it and a scan after it, and took equal scans to mean that nothing had changed. A delayed upsert committed after
the first scan and a delayed drop before the second, so both were empty and the index read rightly found one document.

A mismatch is now compared again only if the session's `operationTime` advanced between the two scans. A damaged index
stays damaged, so it fails a later comparison, or bounded recovery if no comparison is ever conclusive. With updates that
omit index entries (`missing_index_entries`), the old and the new check both report `index_content` for the same 24 of
seeds 1 to 300.

## Faults that 400,000 seeds had missed

Commit b21c06d lost data in ways that no seed could reach, because the fault model shared the design's assumptions: a corrupt file failed
at open, a marker stayed with its disk, a paused process's clock ran on, and only one disk of a set was ever damaged. The table gives
the failures of the new behaviours on that commit's product code, each with `--emphasize`. Without them, 0 of 500 seeds failed.

| Behaviour | Failed seeds | Checkers |
|---|---|---|
| `host_move` | 148 of 500 | `saved_means_majority` 67, `idempotent_replay` 45, `leader_completeness` 44 |
| `freeze` | 22 of 500 | `saved_means_majority` 21, `bounded_follower_reads` 2 |
| `emptied_set` | 67 of 500 with a wrong answer | `saved_means_majority` |
| `single_wrong_clock` | 152 of 500 | `cluster_time` 120, `saved_means_majority` (TTL) 31 |
| `corrupted_set` | 22 of 500 | `leader_completeness` 17: a primary with an empty log |
| `latent_corruption` | 1 of 500 | A copy spread the damage |
| `set_read_errors` | 0 of 500 | The members restarted in a loop, and recovered with the disk |
| `generated_id`, `empty_timestamp`, `concurrent_upsert`, `invalid_utf8` | 100, 10, 70 and 67 of 100 | |

- **A random pause is not enough.** The first `freeze` failed 1 seed in 400. A stale read needs a primary, a successor, a write there, and a
  read of that key through a router that missed the election, all within the old lease. Longer pauses and a router cut off from the other
  members gave 5 in 400. Now the fault itself writes every key before the resume and reads right after it.
- **The lag bound cannot hold across a frozen clock,** so the checker allows a follower read to be older by the frozen time, but only as far
  as the request's own `$clusterTime` could not reveal it.
- **"Serving" does not mean repaired.** A member with a latent bad block or a superseded disk serves. The damage budget now also waits until
  the member has caught up and its whole store is readable.
- **A wrong expectation.** Four of 600 seeds with an emptied config service failed after the workload added an unused shard to it, and
  restarted routers served that new, empty cluster. That is how a cluster is created, so the disaster now retires unused shards.
- **A deterministic failure to apply one entry on every member is not simulated.** It needs a hook in the state machine.
  `src/replication/repair_test.cc` has one.

## Load

Closed-loop clients that stop with the faults cannot show a stall that sustains itself, and work that takes no time cannot overload anything.
Two ways to afford an open loop were considered. The real rate, 12,500 requests a second for 15 s, would cost some 100 times a fault seed.
Instead 250 requests a second carry 12 KiB each, and every resource is sized from its measured use, so the same queues fill. A load seed
costs 0.4 CPU-seconds. The price is that CPU faults run at an unreal speed, about a millisecond a write.

A limited link serves its connections round robin in packets of 4 KiB, as TCP flows share one. A single queue would have made a separate
heartbeat connection useless, which it is not.

Failed seeds of 50 on b21c06d:

| Fault | Failed | Fault | Failed |
|---|---|---|---|
| `slow_follower_links` | 32 (15 did not recover) | `hung_store` | 22 |
| `slow_primary_link` | 32 (19 did not recover) | `hung_disk` | 32 |
| `slow_processors` | 13 | `unreachable_primary` | 50 |
| `killed_primary` | 50 | `disconnected_router` | 32 |
| `paused_primary`, `isolated_primary` | 10, 9 | `read_only_shard` | 3 |
| `slow_disks`, `lost_follower`, `hung_follower_disk`, `unreadable_store` | 0 | | |

As a control, the follower's 150 ms reply deadline was raised to 5 s on that commit. In the same 200 mixed load seeds, the reports of
slow links that never recovered fell from 27 to 8, so the simulator finds the mechanism that was seen on real links. `hung_store` and `hung_disk`
first found nothing: the store never filled with a large cache, and a busy log revealed the disk at once. Seeds now draw a small cache and a light load.

## What the new seeds found in the fixes

| Rate | Fault | Fix |
|---|---|---|
| 1 in 1,500 | A follower rebuilt only from a damaged primary, which needed it for its first commit | A refused rebuild tries another member |
| 1 in 4,000 | A member whose store did not open waited for a state that no peer could reach without its vote | See `damage.md` |
| 1 in about 30,000 | That fix installed an empty store, and set aside a log with the only copy of two writes | The member announces its log's base as committed |
| 9 of 40 paused primaries | Each call to the old primary waited out its own 100 ms discovery delay, so the stall passed 300 ms | The first call that leaves a former primary wakes the others |
| 15 in 10,000 | Updates over 3.9 KB are bulk work and waited for the store before their append, so a hung store never stalled the applier and nobody took over | A write-back without progress counts as a stall |

The model behind `slow_processors` was wrong three times. The limits never changed.

| Failures | Cause | Change |
|---|---|---|
| 14 of 40 | A CPU sized for 80% from a measurement at full speed ran at 87% | A resource is measured again at its reduced capacity |
| 1 in about 18,000 mixed seeds | No write was repeated, but probes, whose rate does not grow with the load, were also charged over 100 times their cost | Only bytes and work units are slowed. b21c06d now fails 30 of 50, not 13 |
| 1 of 400 | After a handover the successor read the routers' whole backlog in one turn of 1.3 s, and lost its leadership | A turn reads at most 256 KiB per connection, the size of the real read buffer. 800 of 800 pass |

With the small data sets of a seed, a task rarely used up its quantum, so `yield_if_needed` hardly ever suspended. Seeds now charge the scheduler's
clock up to 300 µs for each unit of work. That found nothing in its first 4,000 seeds.

## A log as the last copy

Seeds 54000000 to 54099999 passed on a9ac806. Of 55000000 to 55099999 on d7f471a, 55041309 failed `last_copy`. Only one member had ever written its store
back. That store was corrupted, and the member repaired itself from a peer's empty checkpoint, which its log from index 1 continued. Nothing was lost, but
the check looked only at stores.

It now also accepts a log that starts at index 1, holds a document, and reaches the highest commit index that the monitor has seen. My first version
lacked the last condition, and a second reviewer showed that a lagging member's short log would have passed. The check accepts all that it did before, so
only that seed was run again.

## Seeds on the design of 0.3.0

60,000 seeds from 70000000 on ran in batches, each on the newest commit, and every fifth batch emphasized spares. The goal was 100,000.

| Commit | Seeds | Failed |
|---|---|---|
| 3d34acb1 | 10,000 | 18 |
| Shortly before bf190524 | 7,000 | 8 |
| bf190524 | 5,000 | 5 |
| 0ca9eda3 | 4,000 | 4 |
| 663ed1e8 | 2,000 | 3 |
| b9cf5ede | 5,000 | 2 |
| 17690fc6 | 2,000 | 0 |
| a0a11674 | 5,000 | 1 |
| df5842af | 10,000 | 1 |
| 0eb90609 | 10,000 | 0 |

| Seeds | Cause | Change |
|---|---|---|
| 9 | A transaction got `DuplicateKey` for a key that it had released. Matched by the message alone. | [Global indexes](global_indexes.md#what-the-tests-found) |
| 6 | `verifyGlobalIndex` never finished. Matched by the message alone. | The same |
| 7 | A look-up missed its transaction's own write; one seed was traced | The same |
| 2 | A shard kept a full-disk failure of a global index's rebuild until its next election | It repeats the rebuild |
| 2 | A former spare that had lost its disk as primary never got its role back | [Spares](spares.md#a-former-spare-that-loses-its-disk-as-primary) |
| 1 | A crash: a write's `maxTimeMS` expired during a background read, its index was dropped, and the cursor then counted a use of that index | A moved cursor counts nothing |
| 1 | A transaction wrote to a collection that had been absent, created, renamed and created again. No write was lost. | The router checks the name again |
| 3 | Maintenance got one turn a second. The simulated scheduler's clock had run ahead, so the fastest commit had a negative latency and every later one was late. The third seed has the same stall, but was not traced. | An entry's age is at least zero |
| 2 | The simulator crashed on a spare without a store | Fixed |
| 2 | The fault model damaged a second disk while obsolete data on the first was still corrupt and the third member was behind. The set stopped, although all live data was readable. | The budget keeps such a member, and the manual's assumption names a member that has caught up |
| 4 | Wrong expectations: history beyond `log_retention_ms`, code 96 after damage to obsolete data, a removed shard's spare, and a retired disk that was put back | The checkers and one fault |
| 3 | **Open:** an overloaded shard served 420 to 423 of 1,500 requests in time, where 425 are required (70042578 on df5842af) | None |

**Open, not reproducible:** seed 71601450 left a config member `rebuilding` for 30 s after the faults, on 3d34acb1 with an uncommitted read-ahead in migrations. That binary was not kept. The seed passes on 3d34acb1 itself and on a
current binary, but their traces differ, so that proves nothing. Seed 70005054 on 3d34acb1 has the same symptom in a shard. The suspected cause is the maintenance stall above, which fde63fc0 fixed; it was not confirmed for 71601450.

Another 40,000 seeds on 0a2f3e2b (from 70061000) complete the 100,000, although not on one commit. Two failed with the same symptom: 70079497, which was traced, and 70097028, which passes on ca3d3bc2. A transaction created a collection by writing to it, another client dropped it, and the transaction's next read returned no documents instead
of an error. Its next write failed, so nothing was committed. The router had cached the result of its check that the name was absent at the snapshot. It now repeats the check for a name that has had a collection since.
`AReadFailsAfterTheDropOfACollectionThatItsTransactionCreated` failed before the change.

The convergence check accepted a free spare in any shard whose removal had been requested, even if it was refused or still draining. It now also requires that the catalog no longer lists the shard. 300 seeds with
`--emphasize spares` pass (from 72000000); no test shows the stricter check failing.
