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
commits: fence, prepared, the config service's decision, and the two shards' decisions in parallel.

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
