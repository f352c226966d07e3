# Transactions: snapshots and the commit protocol

[docs/transactions.md](../docs/transactions.md) has the behaviour. The schemas are `messages/transaction.proto` and `shard/transaction/transaction_keys.h`.

## Problem

Drivers need MongoDB's interactive transactions over any shards, with snapshot isolation. Waybill adds two promises: a snapshot includes every write that was
acknowledged before it began, and no plain read sees one half of a commit while a later one misses the other. No clock may affect safety, and a
single-document operation may pay only a branch.

## Options

The alternatives were judged by reading the code. None was built and measured.

| Question | Rejected | Chosen |
|---|---|---|
| Old versions | Versions on disk cost every write. A `Store::Snapshot` per transaction makes the next write copy the memtable's directory. | An undo buffer in the primary's memory, recorded only while snapshots are in use. A scan reads the store under two memtables: the undone changes and the transaction's own. |
| Uncommitted writes | Logged intents cost a commit per statement. Staged writes of a `WriteBatch` cannot be withdrawn. | A private write set under locks in memory. A failover aborts it. |
| The snapshot's time | The first shard's time, and an abort on meeting a version that may have been acknowledged earlier. But a shard that starts recording at first contact lacks the versions before it, so the first transactions after a pause would abort. | The router first asks every primary, which also starts its recording. Concurrent transactions share one exchange per shard. |
| Commit | Parallel commits save one round, but recovery must query and fence every participant. A router as coordinator has no log. | Two phases. The first shard written coordinates, and logs its own writes with the decision. |
| Aborts | A logged abort record | Presumed abort. A commit needs the coordinator's write set, which no later term has, so its absence is final. |
| Prepared writes | A log payload with index entries and size changes, which is valid under only one schema | Documents under ordinary keys. The commit derives the rest, as a one-shard commit does. |
| A participant's commit entry | A reference to the prepared entry. Streams would read it from the log, where compaction drops it and a rebuilt member lacks it. | The mutations again, at twice the log bytes |
| Statements on a shard | A field in the existing requests, which an older shard would ignore and commit at once | Methods of their own, so the point path has no transaction code |
| Writes without a key | A search on each shard, with statement numbers to answer repeats | The router searches the snapshot and then writes by key, at one more round trip. No write is repeated: an unknown outcome aborts. |
| A plain write meets a lock | Waiting for the transaction's lifetime of 60 s, as MongoDB does | Waiting 500 ms, then aborting the holder |

### Which shards a snapshot contacts

The first version always exchanged a message with every shard, so a lone transaction on 60 shards sent 60. Without a clock, a shard that has not heard of a transaction cannot tell whether one
of its writes was acknowledged before that transaction began. So a snapshot that skips the exchange must either include such a write or fail.

| Option | Verdict |
|---|---|
| Compare the write's age with the transaction's on monotonic clocks | A shard's stopped clock would hide an acknowledged write |
| One node that polls all shards for everyone | Still 6 messages per transaction at 500 rounds/s, 60 shards and 5,000 transactions/s, and one more hop |
| Advance the snapshot after validating earlier reads | Needs read sets and the restart of half-done statements, and the snapshot is no longer that of the first statement |
| **Fail on an uncertain version, and open all shards in the retry** | Chosen above six shards. Below, the exchange is cheap and nothing fails. |

A scan beside steady writes meets an uncertain version in nearly every attempt, so the retry must differ. Drivers send it to any router, so the hint cannot stay on the router. The failing router gives every shard
a hash of the session and the next number, and each open reply lists the recent hashes. A broadcast every 30 s keeps the shards recording.

With the uncertainty check removed, 4 of 100 seeds fail. A shard that has not answered a broadcast within 250 ms is treated as not yet contacted.

## State machines

The coordinator, which is the only participant if one shard was written:

| State | Event | Action | Next state |
|---|---|---|---|
| Active | `commit_transaction` in the term of its writes | Its locks can no longer be taken. It sends the prepares. | Committing |
| Active | An error, its lifetime, a drain, `resolve_transaction`, a step-down | Discards the write set | Absent |
| Committing | Every prepare succeeded | One entry with its writes, the decision (`td`) and the participants (`tu`) | Committed |
| Committing | A prepare fails, or a step-down | Discards the write set | Absent |
| Absent | `resolve_transaction` | Answers `ABORTED` after a quorum exchange. A client gets `UNKNOWN` if the record may have expired or been lost. | Absent |
| Committed | The entry has committed, or a term begins | Sends `finish_transaction` until each participant has acknowledged. One entry deletes the `tu` of 100 ms. | Finished |
| Finished | The retention of retry records has passed | Deletes `td` and raises the horizon `th` | Absent |

Another participant:

| State | Event | Action | Next state |
|---|---|---|---|
| Active | `prepare_transaction` in the term of its writes | Logs its locks and documents in parts (`tp`) | Prepared |
| Prepared | A term begins, or 500 ms pass | Calls `resolve_transaction`, and keeps its locks | Prepared |
| Prepared | `COMMITTED` | One entry applies the writes and deletes the parts. Its application releases the locks. | Absent |
| Prepared | `ABORTED`, or the coordinator was removed | One entry deletes the parts | Absent |
| Prepared | The coordinator was reset | Waits for the operator | Prepared |

Invariants:

1. A shard that was only read takes no part in the commit, so its failover cannot change the answer.
2. The commit's time exceeds every prepare's, because replies carry the hybrid time. So it exceeds the time of every snapshot that read a participant
   before its prepare. A participant's versions take the commit's time, not that of its own entry.
3. From its prepare to its commit entry, a read or write of a key waits, on followers too. Every member builds the lock table from `tp`.
4. A fence, a drop, a rename, an index change and a re-keying first abort the active holders of their keys and wait for the others. A shard's last range also waits for its `tu` records,
   so a removed coordinator has no unfinished commit.

## Streams and backups

A participant's changes take the commit's time, which precedes their entry. So a shard reports its changes only up to the entry before its oldest prepare. Reordering the log in each reader
would need state between requests. Instead the commit entry writes `tl` under the commit's time, with its log index, and a reader merges the `tl` keys of the interval that it has just covered.
A resume token needs no new field, because these changes have ordinals from 2^24.

A backup's cut is one hybrid time. If it holds a decision, it holds every prepare, so the backup applies the documents in `tp` exactly if the coordinator's part of the cut has `tu`.

## What the simulator found

- After `accept-loss`, a coordinator answered `UNKNOWN`, and its participant kept its locks for ever. A decision that was given up has taken the coordinator's own writes with it, so a participant is now told to abort.
- The expiry of `tl` read the first entry of a log that had none.

Each of the eleven deliberate bugs of transactions in `tests/mutations` failed a seed from 5000 to 5012, with `--emphasize transactions --disable load,lost_ranges`.

## What an independent tester (a model) found

| Bug | Cause | Fix |
|---|---|---|
| An index cursor repeated the documents that its loop updated | Each batch read the current write set | The position names a pinned version of the write set |
| A transaction read two documents with one unique key | The check ignored keys that were released after the snapshot | The history indexes removed entries |
| 100 snapshots took a primary to 2.4 GB | Each built an undo of the whole collection | An undo covers only the scanned keys, and all share one limit |
| A `deleteMany` held 875 MiB | Old documents counted toward no limit | They count |
| A participant on old disks resumed without its half of a commit | Routers witnessed only the coordinator's entry | The decision lists each prepare's time |
| 64 limited reads evicted the pin of an open cursor | The shard guessed which scans had ended | Each write lists the versions that the router still uses |
| A commit succeeded after its role was revoked | It needed only a login | It needs the statements' privileges |

A prepared transaction's decision may use 128 KiB of the space that a set keeps for catalog changes. A test on exhausted disks passed with and without that
allowance, probably because the log frees space once the writes stop, so it was not kept, and the allowance has no test.

A wait for a lock was suspected to count against its shard's health. A scenario with 200 waiting reads showed that it does not, because the router asks the shard how long any request would wait.

## Full disks and TTL

A commit that met an exhausted disk was reported as `NoSuchTransaction`, with a failover as its cause. That code is transient, so `withTransaction` would repeat it for two minutes. The decision now carries the
disk's error. A commit that is repeated through another router still gets the transient code once.

Three scenarios with a TTL index found no fault: a snapshot across an expiry, an open write of an expired document, and a prepared removal of the date through a failover.

## Cost

`benchmarks/transactions.js --documents 20000 --duration 3 --rounds 2` runs four updates per transaction over two shards. The servers and the driver shared four CPUs of a heavily loaded host,
and the data was in tmpfs. MongoDB was saturated and barely warm, so these are only orders of magnitude. Nothing has been tuned.

| System, clients | Commits/s | p50, ms | Server CPU per commit, ms |
|---|---|---|---|
| Waybill, 1 | 164 to 177 | 4.1 to 4.5 | 3.3 to 3.5 |
| Waybill, 64 | 937 to 986 | 61 to 64 | 1.3 to 1.4 |
| MongoDB 7.0.34, 1 | 31 to 34 | 29 to 31 | 62 to 67 |
| MongoDB 7.0.34, 64 | 161 to 171 | 401 to 432 | 23 to 24 |

On an idle host, with `--documents 50000 --duration 5 --rounds 3`:

| System, clients | Commits/s | p50, ms | p99, ms | Server CPU per commit, ms |
|---|---|---|---|---|
| Waybill, 1 | 206 | 4.75 | 7.5 | 4.9 |
| Waybill, 64 | 1,110 | 57.8 | 104 | 2.0 |
| MongoDB 7.0.34, 1 | 43 | 23.5 | | 64.3 |

MongoDB's run with 64 clients exceeded the time limit.

### Profile

With one client, about 64% of the samples are in the kernel, 28% in the log threads, and no function of Waybill has 1%. A lone plain write costs 0.8 ms on that host. So a commit costs what its four log entries and
its messages cost in syncs and wake-ups. Each entry was urgent, which also made the other writes of its shard skip their group commit.

Two runs of 3 s on four CPUs of a loaded host, where the syncs are more reliable than the times. Each row adds one change.

| Variant | Syncs per commit, 1 client | CPU, ms | Syncs, 64 clients | CPU, ms |
|---|---|---|---|---|
| Four urgent entries | 10.9 | 4.2 to 5.1 | 3.6 to 4.0 | 1.3 to 1.4 |
| One entry deletes the `tu` of 100 ms | 8.5 | 4.1 to 4.7 | 3.3 | 1.2 |
| The participant's commit entry is batched | 8.4 | 3.4 to 4.1 | 2.7 to 3.6 | 1.0 to 1.4 |
| **The prepare and the decision too** | 8.4 | 3.5 to 3.6 | 1.5 | 0.90 to 0.95 |
| The snapshot's quorum exchange too (rejected) | 8.5 | 4.0 to 4.2 | 1.6 to 2.0 | 0.96 to 1.1 |

## Not built

| Feature | Design |
|---|---|
| A change of a shard key | A delete and an insert in one write set, which need no new log entry. For a retryable write outside a transaction, the router starts one, and the coordinator must log the retry record in its commit entry. A prototype for transactions was withdrawn: a cursor in shard key order returned a document again after its loop had raised the key (400 results for 40 documents). Such scans must first pin the write set, as index scans do, on every shard that they will read. |

## The specification tests

The files are a selection from mongodb/specifications at 49d9ac2. MongoDB 7.0.34, with two shards of three members and the Node driver 7.10.1, passes 252; 14 are for other servers, and one is disabled.
Waybill passes 251. The other expects an insert to create its collection only at the commit. Buffering such inserts on the router would leave the recovery token without a coordinator, so another router would report a commit as aborted.

The driver adds `wtimeout: 10000` to a first commit or abort, which the files expect only on a retry, so the runner ignores that value. It has no `snapshotTime` option,
so the runner sets the session's property. The runner kills a case's sessions, because a transaction whose abort met a fail point would block the next drop.
