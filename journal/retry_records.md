# Retry records that cost almost nothing

## Problem

Every write stores its result and its session's mark, on three members. Stored separately, they turn one change to the
store into three. Multi-document writes are worse: the design gives them one record per document.

## Single-document statements

Marks and records are ordinary keys in the store, read through its cache. A table in memory would need no read, but it
must be loaded at every start and rebuild, and it is not bounded by `cache_bytes`. I did not build it.

- A record's key omits the transaction number, so a session's next command overwrites it and nothing is deleted on the
  write path. The number is in the value, and a sweep removes records that no mark refers to.
- The mark holds the highest record identifier of its transaction, so a first attempt never looks for a record.
- The usual results are inside the mark: at first only that of statement 0, later two bits for each of 1,024 statements.

Conditions as in `log_entry_contents.md`; shard CPU in µs per operation.

| Workload | Variant | Three runs |
|---|---|---|
| Main mix | a separate record per write | 33.4, 35.2, 35.8 |
| | the result inside the mark | 26.4, 29.8, 26.9 |

The first difference is larger than one small key should cost, and I did not find out why. That variant always ran third
in its round and the other one first, so part of it may be the order.

Batches were measured later, on one shard of a host with a load average near 60, so only the ratio means anything. Batches
of 30 updates took 1,477, 1,412 and 1,230 µs of shard CPU with a record per statement, and 1,132, 1,050 and 1,251 µs with
packed results, in alternating runs. That is 20% less in the median, and no gain in the third pair.

## Multi-document statements

I dropped the record per document after finding a counterexample on paper. A batch of `deleteMany({})` is delayed in the
network, its retry completes, and the client is answered. Another client inserts a document. The delayed batch finds no
record for that document and deletes it, after the command has ended.

A record now covers an *interval of keys*, and a repeat skips covered intervals. That closes the hole, and needs one record
per batch. A migration carries every record that overlaps its range, so both shards may hold it. To count its documents
once, the counts belong to whichever reply covers the record's first key.

The price: progress must be in key order. A secondary index serves a multi-document write only if one batch finds every
match; otherwise the write scans by key.

## Keyless statements

Attempt numbers alone are not enough either. If "no match" leaves no record, a paused router can wake after the client was
answered, take a higher attempt, and update a document that has appeared since. So "no match" is recorded like a write.

## Re-keying

The record of a delete or of "no match" has no document from which to compute a new key. Records therefore keep their old
interval and its key version, and a record of an older version accompanies every migration until it expires.

## What the simulator found

A duplicate that found its twin's uncommitted record, and then timed out, reported "not applied" because it had appended
nothing itself. Any failure to commit what a request has answered now has an unknown outcome.

## Generated values in a shard key

A retry through another router must reach the shard that has the record. The first design derived a generated `_id` from the
session and the transaction number, so its time part was random, and it overlooked `Timestamp(0, 0)`.

| Option | Cost | Verdict |
|---|---|---|
| Look each statement up on every shard, as for a keyless write | A commit on every shard for each document | Too slow for a batch |
| Record the time in the config service | Such inserts stop while that service is down | Breaks a promise |
| Record the first router's time as the result of one extra statement, on the owner of a key that depends only on the session | One commit for each command that needs it | Built |

Drivers send their own `_id`, so few commands pay it. None of the three was timed.

An upsert without the shard key is refused, because no shard can order two of them. The router still looks its record up: the
first attempt may have run before the collection was sharded.
