# Finding the requests that wedge a shard

## Problem

Two single requests could stop a collection or abort a primary in commit b21c06d, after 100,000 simulator seeds and a million
differential commands had passed. Both generators draw small, ordinary values. One fault needed invalid text in an error
message. The other needed a long `_id`, a long array and seven indexes at once.

## Options

| Option | Assessment |
|---|---|
| Extreme values in the simulator | Exact replay, but no RocksDB, allocator or sockets, and documents of 16 MiB would slow every seed. Not built. |
| Extreme values in the differential test | MongoDB has other limits, and the test has no node faults. Not built. |
| A full model of the documents | Would duplicate the query engine. Not built. |
| **Mutated differential commands on real processes, with one writer per collection** | Chosen. The replies' counts and digests of the documents are enough to see a loss or a duplicate. |

Each collection draws a shape once: the length of `_id`, of one array and of the documents, and how often it gets an index.

## What it found

On b21c06d, three runs of 12 minutes (seeds 31 to 33, with an earlier revision of the generator) ended most rounds with a
finding. Invalid text in `WriteError.message` was the most frequent, mostly from a duplicate key that quotes the client's bytes.
One round of about 60 aborted a primary with a log entry of 164 MB. These faults were new:

| Finding | Cause |
|---|---|
| Config members exit | An index name with invalid text in a config log entry |
| A backup cannot be restored | A document had grown past a limit that only inserts checked; or two shards held one `_id` |
| A range cannot move, and `moveRange` never returns | The recipient checked the limit on index entries, and the coordinator tried again for good |
| A range cannot be named | A split chose a document's key of MaxKey, which as a bound means the end of the key space |
| A backup beside `compare-members` fails | Both chose the same cut, and the first to finish released it |
| 1,300 writes without the shard key never end | Each statement conflicted with the attempt numbers of the earlier ones, and backed off |
| A count by a multikey index never ends | It derived all 100,000 keys of a document for each of its entries |
| No driver can list the collections | A name with invalid UTF-8 was accepted |
| A backup cannot be restored | Sharding the new collection added an index that conflicted with the backup's |
| A router takes 25 GB | Each of 1,000 `$group` stages kept its groups after it had emitted them |
| A batch of 981 slow updates never ends | One shard request outlasted each attempt's deadline, and a retry began again |
| Valid text becomes invalid | `$replaceAll` of the empty string inserted between bytes, as MongoDB 7.0 does |
| A donor loses its leadership at each attempt to move | The loop stalled for 1 to 2 s. A profile of the same round showed it reading a 15 MB block from the page cache; the stall itself did not recur. |
| A node freezes (only after b21c06d) | jemalloc deadlocked on the new log thread's first `free`, after a line of 16 KB |

### Runs of an hour

Four findings on 3d60956 (seeds 4002, 4012 and 4021) were noted without their saved commands and logs, which are lost.

| Finding | Explanation |
|---|---|
| A reply of 16,812,622 bytes | No check bounded a whole reply (7304bc4) |
| A reply with invalid UTF-8 | Probably `$replaceAll` (fb330bd); `currentOp` could do it too (7304bc4) |
| A member exited without a message | Probably the harness: its ports lay in those machines' ephemeral range, 16384 to 32767 (b9fc129). A finding now names the exit code or signal (44b0809). |
| One more | Never described. A new run of seed 4002 on 3d60956 found, in round 56, a `deleteMany` that never ended while a member stalled for 8 s and primaries changed. Its `$and` has 334 clauses of 1,331 fields. See [large filters](#large-filters). |

Nine runs of an hour on cf2b860 sent 666,591 commands through 5,153 node faults. Seven had no finding.

| Seed | Finding | Cause |
|---|---|---|
| 4021 | Code 17 from a `$unwind` | One document became 160 MB: below the pipeline's limit of 200 MiB, above an internal message's 128 MiB. The sender of any such message now reports code 146. A larger message limit was not tried, since a router would hold that much for each shard. |
| 7101 | Code 175 from a scan | The generator's own concurrent `shardCollection` ended it, as documented. It now repeats a scan that began during that command. |

Later runs, on machines that also ran simulator seeds, had two more:

| Seed | Finding | Cause |
|---|---|---|
| 7201 | A batch of inserts gets code 262 at each retry | A duplicate key that is found after long background work stages nothing, so a slice ran 32 such statements without a check of the time. A slice now ends at half the deadline. |
| 7301 | No reply to 1,000 updates in 620 s | Each pushed 1,023 elements onto an array with several indexes. The router's 103 calls each ended within 8.3 s, so it was slow and did not hang. See [long pushes](#long-pushes). |

## Wrong guesses

- The first "lost" and "changed" documents were writes that had timed out and took effect after the next read. A write with
  `maxTimeMS` is now repeated until its outcome is known.
- Some "hangs" were making progress: 100,000 statements without the shard key wait for two commits each, and an update of
  every document can write gigabytes. Such commands now have a `maxTimeMS` of 5 s, so a real hang in one would go unnoticed
  unless it blocks later commands.
- A logged error ended a round at once, so the most frequent finding hid all others. Logs are now checked last.
- Collections that began empty never reached the log entry's limit, because inserts refuse what index builds accepted. They now
  begin with documents.

## The multikey scan

A cursor keeps no state on the shard, so a set of visited documents is not available. Remembering each document's first entry
within one batch does not help either: a batch ends after 50 ms, which is less than deriving the keys of a few such documents.
`FirstEntryCache` keeps that entry across batches as a hint, and the scan verifies it with one read of its own snapshot, so
nothing has to invalidate it. Three documents of 100,000 elements now take about a second in both directions together; on
b21c06d the first direction did not end in 60 s.

## Large filters

All figures here and in the next section are single runs on 2 or 3 CPUs of a host with a load average of 40 to 75.

A profile of the loop thread showed that a write parsed its filter a second time, for the planner, inside a step. Most of the
time was the parser's sort of 440,000 nodes. Reads already planned in the background. The table gives the CPU time of the
busiest loop for one command with the 4.5 MB filter.

| Command | Before | After | Cause |
|---|---|---|---|
| `deleteMany`, `deleteOne`, `updateMany`, an upsert, `findAndModify` | 297 to 633 ms | 5 to 7 ms on the shard | The plan. `StatementCursor` now plans, reads and destroys it in the background. |
| `deleteOne` without the shard key | 851 ms | 9 ms on a shard | The look-up also compiled on the loop |
| `createIndexes` with it as the partial filter | 342 ms | 2 ms | The router parsed it before it checked the size |
| `split` with it as `find` | 215 ms | 6 ms | The error message held all of it as JSON |
| `find`, `count`, `distinct`, `aggregate`, `explain`, a change stream, `$pull`, a projection | At most 20 ms | At most 13 ms | Copies only |

Twelve other shapes of filter, and a reading of the code, gave these:

| Fault | Change |
|---|---|
| A `deleteOne` with a `$in` of 800,000 hashed keys took 3.3 s of the router's loop and 2.6 s of a shard's, in copies of its intervals | A list that cannot be divided into windows is merged to 256 intervals, and the shard derives it again in the background: 38 and 23 ms |
| A write evaluated its filter on the loop for each document that changed during a batch, for up to 150 ms each | A step does that for 5 ms. After that, a multi-write leaves the filter to the statement, under the document's lock, and a search evaluates it in a job. |
| Each branch of an `$or` could give 10,000 intervals. With 2,000 branches, a router ended under the limits of `tests/limits`. | The branches share the 10,000, and a long value is not repeated in many intervals |
| Intersecting a long `$in` with many ranges was quadratic, each level of nested `$and` sorted its children again, and the proof that a partial index is complete had no limit | Balanced intersection, one sort, and the work budget |
| A bit mask took 64 times its size, and the operands of `$bits*`, `$type` and `$in`'s regular expressions were not counted | One entry per byte; one step per 8 operands |

A budget of work would have been simpler than a share per branch. It was not used for the intervals, because a scan's later
batches must have the bounds of its first, and they plan fewer indexes.

Wrong guesses:

- The first version read its batch directly after the background plan. A move in between could have left index entries without
  their documents, so a step now checks the ownership first.
- Its 5 ms budget also covered a partial index's own filter, whose failure would have become the statement's error.
- Off the loop, a batch ended after 50 ms, and each request planned again for a second, so 100 documents still took more than
  8 s. A batch's limits now grow by their own size for each 512 KiB of filter. That `deleteMany` takes 5.7 s.

Still on the loop, and not measured: a write that scans a multikey index derives all keys of each document that changes during its
batch, and a sorted one computes the sort keys of its matches. Both are linear in documents of up to 16 MiB. Members also parse a
collection's index specifications there, which can have 4 MiB together.

## Long pushes

Each update derived and sorted every key of the old and the new document for every index. More than half of the time was the sort.

| Option | Assessment |
|---|---|
| Skip the indexes whose fields did not change | Every index is affected here. Not built. |
| Keep the keys between the updates of a batch | The best complexity, but it is state that must follow every other write. Not built. |
| Derive keys from the appended elements only | The limits on a document's entries need the distinct keys of all elements. Not built. |
| **One table of the distinct rows of both versions, shared by the indexes that take the same values** | Chosen. Each index encodes only the rows that differ. Other cases, and every error, take the old path, against which a property test compares it. |

An append of more than 256 elements also logged the whole array, because the change record named it whole. That is 12 MB at the end.
Elements that are appended to a much larger array are now named one by one, so the log holds a patch.

| 1,000 updates that push 1,023 elements each | Time |
|---|---|
| Before, 5 indexes | 1,840 s |
| The table and the patch | 95 s |
| Also a cache of short scalars, and a bytewise search for the common prefix | 62 s and 47 s |
| The same with 63 indexes / with `$position: 0` | 49 s / 46 s |
| Elements that are strings / documents, until the size limit | 42 s / 62 s |

The table and the patch were not measured apart. What remains is linear passes over the array: the comparison, `$push` itself and
the update description. Indexes on different paths inside the elements need one pass each.

## Seeds 7211 and 7311

Their logs were lost. Times below are from a host with a load average of 50 to 80 on 32 cores.

**Seed 7211, round 118: code 262 for 122 s.** Two runs of the round missed it, because under load they ended before the command.
With `--round-seconds 45` it did at once. The command sorts by `c.<512 KiB>`, and `c` has 100,000 elements. `split_path` searched the
whole component for each element, which no budget counted. It now takes 50 to 60 ms.

| Option | Assessment |
|---|---|
| Limit the length of a component | Refuses legal names. Not built. |
| Split each path once, when it is compiled | Changes every evaluator's types. Not built. |
| **Compare the document's names with the start of the path** | Chosen for filters, sorts, indexes, expressions, `distinct` and `$unwind`. The cost is that of the names, which is already counted. |

Updates now count the length of a visited name. A sort counts the bytes of each element's key, since `{list: 1, text: 1}` encoded `text`
for every element.

**Requests that outlast their timeout.** Work on one document is bounded, and a scan or a batch replies in parts. That left the search of
`updateOne`, `deleteOne` and `findAndModify`, which reads any number of documents in one request, and a batch of `updateMany`. A cancelled
request keeps no position, so an unindexed `updateOne` on a large collection could never succeed.

| Option | Assessment |
|---|---|
| Reply with a position to resume from | Needs a format for sorted searches and for each plan, and covers only searches. Not built. |
| No deadline while the primary answers pings | A write that waits for a stalled commit would never fail. Not built. |
| **An `extension` frame from `WriteCommand::run_step`** | Chosen. A step that finds a quarter of the timeout used restarts it. The request's header allows this, so older routers never get the frame. |

One step must still fit into the timeout. A search without the shard key starts again if the routing table changed meanwhile, and that
time counts.

A `find` with a `$in` of 93,000 values got code 262 twice in round 3 of seed 8302. Its shard planned every index for over 3 s, and then
refused to confirm the read, because that wait's 1.5 s had begun at the request's arrival. The wait now begins after the batch. The
planner also stops once rejected indexes have given 100,000 intervals, which took the command from 4.6 s to 1.5 s. A read still has no
extension: one batch must fit into `request_timeout_ms`, and on a follower into the attempt's timeout.

**Seed 7311: 3,334 MiB.** Round 33 repeated it, with 3,231 MiB in a shard member. It sends an `updateMany` whose `_id` has 16 MiB. A retry
record's storage key ends with its interval's upper bound, and writing back that key took about 100 times its size; the factor was not
profiled. With a key of 31 MB, the shard had no primary for the rest of the experiment, over two minutes. Shards now cut bounds after
16 KiB and one byte, which selects the same documents. Two runs of the round then peaked at 449 and 429 MiB.

Two wrong guesses at that cause were faults too:

| Command | Before | After |
|---|---|---|
| 100,000 duplicates in a unique index with a name of 30 KB | 3,664 MiB in the router, which kept every message until the reply | 153 MiB: errors after the first MiB keep only their codes, in the router and in each request's retry records |
| `$unwind` stages on 180 nested arrays beside 16 MB of text | 3,031 MiB in the primary, since each stage held its result | Code 146 at 400 MiB; the peak was 520 MiB |

A run of the rounds' commands without faults or final checks is three to four times faster. It missed round 33 of this seed, but showed
900 MiB in round 71 of seed 8201, which led to the cause.
