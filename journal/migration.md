# Moving a range through the log

## Problem

A 64 MB range should move at 150 MB/s or more when unthrottled, hold no request for more than 10 ms, and raise other
ranges' p99 by at most 20%.

## How the recipient learns of changes

The design has it copy a snapshot and then read the donor's log. I replaced both:

- The donor collects committed changes to the range in memory as it applies them, keeping the last value of each key. A
  log window of a few megabytes cannot end the migration, a hot document is shipped once per chunk, and nothing rereads
  entries of other ranges. The memory is capped, and a donor's failover aborts the migration in either design.
- Changes are whole values, so each chunk of the copy can come from the current state. No snapshot is pinned.

The last chunk and "prepared" are one log entry, and the recipient proposes the commit itself. The pause is then four
commits: fence, prepared, the config service's decision, and the two shards' decisions in parallel. The next section removes
the fourth.

## Acting on a commit from its append

A write that meets the fence paid for five commits in a row, its own included, and for the group commit delay. Medians of eight
moves on a quiet host, in ms from the fence's append:

| Fence committed | Prepared appended | Prepared committed | Both shards know the decision | Their decisions applied |
|---|---|---|---|---|
| 0.75 | 0.84 | 1.65 | 2.65 | 3.7 |

Routers add one round trip and no refresh, because the donor's refusal carries the delta. Now a primary admits requests by the
move's outcome as soon as it appends a *committed* decision (`Catalog::anticipate_move`), and the recipient's writes skip the group
commit delay for 3 ms. Without the second part the first gains a write nothing: the decision's batch has just left, so the next
is 1.5 ms away. The longest request of a move was then 3.5 ms (2.6-4.8). I did not time the two parts separately.

I had rejected this as weakening an invariant. It does not, because the shard's entry only copies a fact:

- **The decision is final.** It is committed in the config log. If the shard's entry is rolled back, the next primary finds the
  fence or the prepared range, asks, and gets the same answer. An abort is not anticipated.
- **The donor only refuses.** A `stale_routing` refusal applies nothing, and its delta is committed. Its fence stays until the
  entry is applied.
- **The recipient's data is complete.** A commit is staged only if the applied state is `PREPARED`.
- **A write follows the decision in the same log**, so it commits only with it, and its hybrid time is later.
- **A read is still under the lease.** The donor has refused since its fence, so no newer value exists elsewhere. The read's
  operation time is at least that of the prepared entry, which is later than the fence's. A follower of the donor that has
  reached this time therefore has the fence.
- **Only admission sees it.** Background work and followers use the applied catalog. The anticipated state ends when the entry is
  applied or the primary steps down; the mutation `anticipated_move_kept` omits that, and seed 2 catches it.

13,200 simulator seeds passed on the commits from this change on, 600 of them on the last. The ten mutations of version checks, fences and
migrations were caught on the last.

Not built: overlapping the fence with "prepared", which would save 0.8 ms. The donor would ship uncommitted writes with their retry
records. After a rollback and an abort, such a record stays on the recipient and could later answer a retry of a write that
never happened.

## Chunks

`benchmarks/migration.js --rounds 1 --duration 7` on an otherwise idle 32-core host, commit 13f82dc, unthrottled: 2,000
operations per second on the moving range and 20,000 on others. Three alternating runs. At that commit one chunk
committed while the next was fetched.

| | No move | 512 KiB chunks | 128 KiB chunks |
|---|---|---|---|
| Speed, median of each run, MB/s | | 157, 153, 127 | 96, 83, 72 |
| Longest request to the range, ms | 3.6 to 7.5 | 8.9, 13.3, 11.9 | 5.5, 7.6, 8.7 |
| Other ranges' read p99, ms | 0.96 to 1.52 | 2.24, 2.18, 2.40 | 2.98, 1.30, 1.58 |
| Other ranges' write p99, ms | 3.0 to 3.7 | 7.2, 8.3, 8.2 | 6.2, 5.3, 8.0 |

Neither size met all three targets. I had estimated 250 MB/s from the cost of copying bytes, but the speed followed the
commit latency: about 3.4 ms per large chunk and 1.6 ms per small one. Large chunks also delay the requests behind them.

So commit 63222af keeps four chunks of 256 KiB in flight and lets them share the clients' log syncs. A throttled copy,
which is what the balancer runs, sends one small chunk per millisecond instead of a large one now and then.

On a quiet host, with 3 shards on 12 cores and 37,500 operations per second on other ranges, four chunks in flight gave
156 MB/s (126 to 203 per move, one run). Sixteen, the present value, gave 180, 177 and 186 MB/s. The two were not timed
alternately, and the write-back changed between them. What delays other ranges turned out not to be the chunks; see
[migration_stalls.md](migration_stalls.md).

The recipient now requests the next chunk before it stages the last one. On 7 cores of a busy host, three alternating runs gave
159, 165 and 137 MB/s against 130, 114 and 126.

## Ingesting SST files

Commit 7ca84f6 has a prototype behind `migration_ingests_tables`. The donor exports the documents as table files of 8 MiB
while earlier files are sent. Their compressed bytes pass through the recipient's log, which avoids a second replication
protocol. Each member writes and syncs the files in the background, and ingests them when it applies one entry. Marks,
retry records and changes are copied as before. It supports neither secondary indexes nor a crash during a move.

`benchmarks/migration.js`, unthrottled, 12 cores, three alternating runs, every answer checked:

| | Through the log | Table files |
|---|---|---|
| Speed, median of each run, MB/s | 180, 177, 186 | 131, 147, 124 |
| Server cores above those without moves | 4.4, 4.2, 4.1 | 6.1, 6.0, 5.9 |
| Longest request to the range, ms | 24, 45, 55 | 47, 42, 56 |
| Other ranges' read p99, ms | 3.5, 3.0, 6.0 | 13, 9.7, 21 |
| Other ranges' write p99, ms | 16, 24, 36 | 41, 45, 57 |

The log stays, and commit b7eb66c removes the prototype. I had expected the files to save the followers' work per document.
But a removal of the range that is still in the write-back layer would hide the ingested keys, so a range that moves back
forces a write-back first, and the ingestion delays every later entry. The benchmark moves one range back and forth, which
is the worst case for that; the fastest single moves were 179 to 191 MB/s, against 207 to 218 through the log. Sending the
files beside the log would save one write of their bytes, and was not built.

## What the simulator found

A step that stages a chunk is repeated if a read misses the cache. I read every input first and then moved the documents
out of the chunk, assuming that a key read once stays readable within the step. It does not, so the repeated step stored
empty documents: data loss in about 1% of seeds. Staging is now idempotent and relies on no such assumption.

## A stream instead of one request at a time

One request per chunk moved 0.2 MB/s across a round trip of 80 ms. Requests are now pipelined within a window of 4 MiB and have no
timeout, so the two sections above describe an earlier design of the chunks. A donor whose window is full answers with an empty
chunk. Making it wait would deadlock, because acknowledgements travel in requests.

With a limit of 24 MiB/s, a whole move of 256 MiB averaged 20.1 MiB/s in one run (`distant-move`, commit c9f008f). The stream then made
up no lost time; it now makes up one second.

## Moving only the sessions of a range

Every move copied every high-water mark. A mark matters only where its session has written, so it now holds the lowest and the highest
key that the session has targeted. An index of marks by key would avoid the scan, but would cost every write another put. A session
that wrote without the shard key, or that a drop or an earlier release left behind, has no bounds and still moves with every range.

A drop needs every mark, but only the successor uses them. So the drop is acknowledged with the tombstones, and the successor waits.

With a million sessions on a busy host, `benchmarks/sessions.js` moved 10 documents off their shard in 509 and 541 ms, and in 490 and
470 ms once the scan reused one parsed record. The drop took 11 ms, and the first insert after it 16 s.

Two changes followed. The successor no longer waits: its owners pull the marks in the background, and meanwhile ask the config service
for the mark of each session that writes (cae2f7a). And a move scans the marks in four parts side by side. On an idle 8-core guest, the
moves then took 166 and 143 ms, the drop 5 ms and the first insert 109 ms, and a retry from before the drop was refused in 4 ms. That is
another machine, so the gain of the four parts alone is not measured. The scan is still linear in the sessions.
