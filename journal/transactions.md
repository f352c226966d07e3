# Transactions: schemas and the commit protocol

Nothing here is built, and nothing was measured. The design was checked by reading the code. The [isolation checker](isolation_checker.md) and the
[specification runner](#the-specification-tests) exist, so that the first implementation is tested from its first commit.

## Problem

Drivers need MongoDB's interactive transactions over any shards, with snapshot isolation. Waybill adds two promises: a snapshot includes every write that was
acknowledged before it began, and no plain read sees one half of a commit while a later one misses the other. No clock may affect safety, and a
single-document operation may pay only a branch.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Old versions | Versions on disk cost every write. A `Store::Snapshot` per transaction makes the next write copy the memtable's directory. | An undo buffer in the primary's memory, recorded only while snapshots are in use |
| Uncommitted writes | Logged intents cost a commit per statement. Staged writes of a `WriteBatch` cannot be withdrawn. | A private write set under locks in memory. A failover aborts it. |
| Commit | Parallel commits save one round, but recovery must query and fence every participant. A router as coordinator has no log. | Two phases. The first shard written coordinates, and logs its own writes with the decision. |
| Prepared writes | Fragments, which a new primary deletes. Catalog keys, of which only one change may be pending. | Ordinary keys under the tag `t` |
| A participant's commit entry | A reference to the prepared entry, as `consume_fragment` has. Streams would read it from the log, where compaction drops it and a rebuilt member lacks it. | The mutations again, at twice the log bytes |
| Closing the snapshot's time | `Replica::close_time`, which logs at most one entry per closing interval, so statements would wait for it | `reserve_time` and `wait_for_pending_entries`, as a causal read does today |

## Messages

Fields that join existing messages have numbers from 170, and methods from 540.

```proto
message TransactionId {
  bytes session = 1;                 // As in retry records.
  int64 number = 2;
}

// RequestHeader.transaction = 170. Without `id`, the request is a snapshot read.
message TransactionContext {
  TransactionId id = 1;
  fixed64 snapshot_time = 2;         // Zero: the first shard chooses it.
  uint32 statement_number = 3;       // The shard answers a repeat from its last reply.
  uint64 participant_term = 4;       // Zero at first contact. In another term the write set is lost.
  bool is_time_fixed = 5;            // atClusterTime: no check for later acknowledged writes.
}

// Field 170 of GetReply, ScanReply, LocateReply and WriteReply.
message TransactionStatus {
  fixed64 snapshot_time = 1;
  uint64 participant_term = 2;
  bool has_writes = 3;
}

message Participant {
  uint32 shard_id = 1;
  fixed64 set_id = 2;                // ReplicaSet.id, which reset-shard changes.
  uint64 term = 3;
  uint32 last_statement_number = 4;  // A write set that lacks a statement cannot commit.
}

// The bytes inside a reply's recoveryToken. Before the first write it has no coordinator.
message RecoveryToken { Participant coordinator = 1; fixed64 snapshot_time = 2; }

message Decision {
  enum Outcome { UNKNOWN = 0; COMMITTED = 1; ABORTED = 2; }
  Outcome outcome = 1;
  fixed64 commit_time = 2;
}

message CommitRequest { TransactionId id = 1; repeated Participant writers = 2; }  // Coordinator first.
message PrepareRequest { TransactionId id = 1; RecoveryToken token = 2; Participant participant = 3; }
message FinishRequest { TransactionId id = 1; Decision decision = 2; }
message ResolveRequest { TransactionId id = 1; RecoveryToken token = 2; }
```

| Method | From, to | Effect |
|---|---|---|
| 540 `commit_transaction` | The pinned router, coordinator | Starts the commit, or joins it. Returns the `Decision`. |
| 541 `prepare_transaction` | Coordinator, participant | Commits a `PreparedRecord`. It fails instead of waiting for a lock. |
| 542 `finish_transaction` | Coordinator or operator, participant | Applies the decision. An absent record is success. |
| 543 `resolve_transaction` | Any router or participant, coordinator | Aborts unless committed, and returns the `Decision`. It never starts a commit. |
| 544 `release_transaction` | Router, any shard | Discards unprepared state |
| 545 `list_transactions` | Router or operator, shard | For `currentOp`, `killSessions` and lost decisions |

Methods 540 to 543 use `Cancellation::before_start`, so that a caller's disconnection cannot end them, and append with `Urgency::immediate`.

## Records

```proto
// "tp" session_length session number
message PreparedRecord {
  RecoveryToken token = 1;
  uint32 part_count = 2;
  repeated uint64 incarnations = 3;
}
// "tw" session_length session number part_number. A part has at most slice_bytes, and is void
// without its PreparedRecord, which is logged last. The concatenated parts are one:
message WriteSet {
  bytes payload = 1;                 // As a log entry's, with index entries and change records.
  repeated SizeChange size_changes = 2;
  repeated bytes unique_keys = 3;
}
message SizeChange { uint64 incarnation = 1; bytes key = 2; sint32 count = 3; sint64 bytes = 4; }

// "td" session_length session number
message DecisionRecord {
  Decision decision = 1;             // commit_time is that of the record's entry.
  repeated Participant unfinished_participants = 2;
  sint64 logged_time_ms = 3;
}
// "th": the highest snapshot_time of any deleted DecisionRecord.
```

These records belong to no collection and never migrate. A commit on one shard logs a `DecisionRecord` too, or its retry could not be answered.
A participant's commit entry starts with a new `MutationKind` that holds the `TransactionId` and the `commit_time`, and so does the coordinator's.

## State machines

The coordinator, which is the only participant if one shard was written:

| State | Event | Action | Next state |
|---|---|---|---|
| Active | `commit_transaction`, with its term and last statement | Its locks can no longer be taken. It sends the prepares. | Preparing |
| Active | A conflict, an error, its lifetime, a fence, a higher number, a step-down | Discards the write set | Absent |
| Preparing | Every prepare succeeded | `check_request`, then without suspension one entry: its writes and `COMMITTED` | Committed |
| Preparing | A refusal or a timeout of a prepare | Logs `ABORTED` | Aborted |
| Preparing | A step-down | Nothing. The successor has the decision or has no state. | Absent or decided |
| Absent, Active, Preparing | `resolve_transaction`, or a commit without its write set | Logs `ABORTED`, which also refuses delayed statements | Aborted |
| Absent | The same, but the token is from another `set_id`, from before a lossy recovery, or not after `th` | Answers `UNKNOWN` | Absent |
| Committed, Aborted | The entry has committed, or a term begins | Answers, and sends `finish_transaction` until each participant has acknowledged | Finished |
| Finished | The retention of retry records has passed | Deletes the record and raises `th` | Absent |

Another participant:

| State | Event | Action | Next state |
|---|---|---|---|
| Active | `prepare_transaction`, with its term and last statement | Logs the parts, then `check_request` and the `PreparedRecord` in one step | Prepared |
| Active | As for the coordinator | Discards the write set | Absent |
| Absent | A prepare, or a statement with a `participant_term` | `NoSuchTransaction` | Absent |
| Prepared | A term begins, or a timeout | Calls `resolve_transaction`, and keeps its locks | Prepared |
| Prepared | `COMMITTED` | One entry applies the writes and deletes the records. Its application releases the locks. | Absent |
| Prepared | `ABORTED` | One entry deletes the records | Absent |
| Prepared | `UNKNOWN` | Raises an alert, and waits for the operator | Prepared |

Invariants:

1. Only a committed `ABORTED` record answers a commit with `NoSuchTransaction` and `TransientTransactionError`. `UNKNOWN` has neither.
2. A shard that was only read takes no part in the commit, so its failover cannot change the answer.
3. `commit_time` exceeds every prepare's time, because the replies carry the hybrid time. So it exceeds the time of every snapshot that has read a participant
   before its prepare. A participant's undo buffer uses `commit_time`, not the time of its own entry.
4. From its prepare to its commit entry, a read or write of a key waits. Prepared index entries and inserts count, so the lock table is ordered, and a scan waits for its range.
   Every member builds that table from `tp` and `tw`: when it applies them, starts, or installs a checkpoint.
5. At first contact, a shard notes its last log time and its prepared transactions. A read that meets a version after the snapshot from either of them aborts the
   transaction, or advances its time after validating the earlier reads. Such a version may have been acknowledged before the transaction began.
   A snapshot session cannot be retried, so it takes the greatest time of all shards first.

## What today's code requires

| Mechanism | Requirement |
|---|---|
| Cluster version | The tag, the mutation kind and the fields need the `ClusterVersion` of their release. An older shard would ignore field 170 and commit a statement at once, so the *router* must refuse until the config service has that version. The shards have logged it by then. |
| Lost ranges | Each statement and each prepare passes `check_request`, so `Verdict::lost` refuses it. A finish must not, because it cannot be refused. A range that `restore --shard` has loaded counts as arriving at that time, so older snapshots are refused. |
| Accepted losses | An absent `DecisionRecord` means "aborted" only if no entry was given up. `reset-shard` changes the `set_id`, but `accept-loss` keeps it, so the coordinator needs the term of its last lossy recovery. A participant that loses its `PreparedRecord` loses its half. Both are exceptions to document. |
| Count journal | `document_writer.cc` calls `Statistics::record_size_change` when it stages a write. A write set must defer those calls to the step of its commit entry, where `append_staged` adds the journal record. A successor has only the `WriteSet`, which therefore lists them. |
| History compaction | `lacks_changes` drops an old entry without a change record or a fragment key. That is right for prepares and aborts, since commit entries repeat the mutations. No reader of the log may need a prepared entry. |
| Fragments | A commit above `slice_bytes` uses `LoggedFragments`. `decode_payload_records` assumes that they hold one change, and must count their ordinals. |
| Change streams, archive | A participant's changes take `commit_time`, which precedes their entry. So `complete_time` must stay below the oldest unfinished prepare, `ChangesReply` is no longer in log order, and a resume token needs the transaction to break ties. The price is that a prepared transaction delays its shard's streams. |
| Backups | The cut is one hybrid time. If it holds a decision, it holds every prepare (invariant 3), so the backup applies a `WriteSet` exactly if the coordinator's snapshot has `COMMITTED`. The record is deleted only after every participant's commit entry. |
| Admission control | Only a transaction's first statement is refusable. Later ones and methods 540 to 544 use `Admission{}`, and bypass the limit on commands that wait for a stalled shard, because shedding them prolongs locks. A wait for a prepared key must not count as a stall. |
| Full disks | A prepare waits for capacity like any write, and fails at its timeout. A finish on a full shard keeps its keys blocked, so the prepare must reserve that space. `reserve_time` logs nothing on a full disk, and relies on the restart markers. |
| Revocation | Each statement carries `users_version`. `stale_users` applies nothing, so the router authorizes again and repeats the statement. A prepared transaction finishes regardless. |
| Moves, drops, renames, indexes, re-keying | Before its entry, each refuses new prepares, aborts active transactions and waits for prepared ones. A `WriteSet` holds index entries and the collection's name, so it is valid only under one schema. `removeShard` waits until the retention of its decisions has passed, or their retries get `UNKNOWN`. |
| `KeyLocks` | They only prevent wasted work, and end with their task. Transactions need a table of their own, which TTL deletes must respect too. |
| Router | `request.cc` refuses `startTransaction`. `check_shared_options` refuses `txnNumber` on reads. `client_error.cc` and `append_injected_labels` add `RetryableWriteError` to any command with a `txnNumber`, which a statement must not get. |

Open: a session's transactions and retryable writes share one sequence of numbers, but high-water marks are per collection. A delayed retryable write with a lower number
is therefore not refused after a transaction, unless the commit also raises the marks of the collections that it wrote.

## The specification tests

`tests/specifications/run.js --include-unsupported DIRECTORY '^transactions|^sessions/snapshot'` runs them through two routers. The files are a selection from
mongodb/specifications at 49d9ac2. On MongoDB 7.0.34, with two shards of three members and the Node driver 7.10.1:

| Passed | Failed | For other servers | Disabled by the specification |
|---|---|---|---|
| 252 | 0 | 14 | 1 |

Those 252 are the target. Waybill passes 19 of them today, and fails 233. When transactions exist, delete their two patterns from `skip_reasons.js`.

The driver adds `wtimeout: 10000` to a first commit or abort, which the files expect only on a retry, so the runner ignores that value. It has no `snapshotTime` option,
so the runner sets the session's property. The runner kills a case's sessions, because a transaction whose abort met a fail point would block the next drop.
