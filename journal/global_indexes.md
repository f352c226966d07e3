# Global indexes: a superset of entries, without two-phase commit

[docs/global_indexes.md](../docs/global_indexes.md) has the behaviour, and `messages/global_index.proto` the protocol.

## Problem

A query without the shard key asks every shard, which at 60 shards costs 13 to 15 reads by key. No field but the shard key can be unique. The targets were a look-up for 2.5 reads by key,
an insert for 2.5 plain inserts, and no cost for a write that changes no indexed field. No clock may affect an answer.

## Options

Only the superset was built. The other column is counted from the commit protocol of [transactions](transactions.md).

| | Prepared entries | Superset (chosen) |
|---|---|---|
| Log entries per insert | 4: prepare, decision, finish, and the decision's removal | 2 |
| Commits that a client waits for | 2, also for a delete | 2, and 1 for a delete |
| A document's shard is down | Its prepared entries block their keys, hold back the index shard's change streams and stop its moves | Only a write of a unique key that it holds waits |
| A lost shard | An operator resolves its decisions | Nothing to resolve |
| Look-up | Entry, document, filter | The same |
| Extra mechanism | None | Checks of holders, and a sweep |

Four entries cannot meet the target for inserts, and prepared entries would couple every shard's streams to every other's availability.

## Protocol

An entry is a document of an ordinary sharded collection, so moves, balancing, repairs and `recover-config` needed no new code. It lists *holders*: document keys, each with a version.

1. Before a write that adds a key is logged, its primary registers a *claim* in memory, takes a hybrid time as the version, and adds the holder. A claim is void in another term or shard version.
2. Only a document's primary can *release* a holder. It reserves a time, and answers only if the document lacks the key and no claim or transaction is about to add it. Every later claim has a higher version.
3. The index shard removes a holder only if its version is at most that time. So a delayed removal is harmless, and so is a delayed addition.
4. A unique entry accepts a holder only if every other is released. An older claim revokes a younger one, so two writes with two unique keys cannot deadlock.

An entry is added before its document and removed after it, in hybrid time too. So every snapshot has a superset, and transactions read entries like documents. A transaction adds its holders at once, outside its write set.
Entries need a list, not one holder, because a transaction can hand a unique key from one document to another. The list also makes collisions of the 64-bit hashes harmless.

## Traps

| Trap | Answer |
|---|---|
| A look-up without candidates contacts no shard of the collection, so a stale router would miss a rename | It reads one arbitrary key, on the index shard if that is an owner |
| A stale router reads an index that some owner has stopped maintaining | The entry collection is dropped before any owner stops |
| Routers must learn of an index, which raises no routing version | Replies to searches carry the index version |
| A retry finds other candidates than the first attempt, misses its record, and writes a second document | The first run that uses an index records a nonce under the session's key, and any other asks all shards. Its attempt number is below every other. Under a ranged shard key, one shard takes all those records. |
| A document changes between two values of an `$in` while their shards are read | [Removal tokens](#a-read-over-several-index-shards) |
| The first entries in sort order may be stale | Only documents that sort before the last entry count toward the limit. Otherwise it reads eight times as many. |
| An array in a later field sorts by an element that the bounds may exclude | Such writes are refused |
| A repair that backfills would wait for shards that await their own repair | A repair skips the backfill, and a rebuild follows it |

A rebuild only adds holders to the same entry collection, so the surviving entries keep enforcing uniqueness. It cannot fail: it reports a duplicate and keeps both documents.

## A read over several index shards

The first version read all shards until two passes listed the same documents. A document that has the other value whenever an entry is read is in neither pass. A scenario delays each shard's request
and changes the value in between, and a count, an `updateOne` and an `updateMany` then found nothing.

| Option | Verdict |
|---|---|
| Read the entries in a snapshot | Every index shard would record versions for 65 s after any `$in` |
| Keep removed holders for a while, and return them too | One pass, but "a while" is a clock |
| **Count the removals** | Chosen |

Each primary counts the removals that it stages, in 16,384 counters that the first field's hash selects. A reply has the sum for its intervals, with the set, the term and the shard version. If all tokens of two passes
are equal, the second has every holder of the moment between them. So the first pass reads no entry and needs no quorum. A counter that another value shares costs one more pass; after three, the query asks every shard.

## Unique keys after a loss

`restore --shard` used to load a document whose key another had taken, and the rebuild raised an alert.

| Option | Verdict |
|---|---|
| Refuse all unique keys from the loss to the end of the rebuild | Stops the inserts on every shard, and the write that would resolve a duplicate |
| Let the command compare the keys in its own memory | Unbounded, and it races with clients |
| **The load adds its holders, as a backfill does** | Chosen. A duplicate is then refused like one of a local index, with the same remedies. |

The lost shard had entries too, so the command first has every owner add its surviving documents. That costs one more pass over the collection. The load stores a batch, adds its holders, and deletes the documents that
met a holder. Its checks read lost ranges, because a stale holder may point into them. A client that asks for a loaded key meets a holder in a lost range, and fails.

Two runs on real processes restored 30,000 documents per shard beside 16 clients that took their keys, two step-downs and a move, once with two lost shards at a time. The commands refused exactly the 80 and the 52
documents whose keys had been taken, and both indexes were valid after `accept-loss --ranges`.

After `accept-loss` the documents are already stored, so no refusal can keep both; the command's warning names that. Two other faults were avoidable:

- The recovered shard accepted a unique key whose entry it had lost. It now refuses from its lossy term until the rebuild.
- A tester (a model) cut the config service from another index shard, which kept serving look-ups that missed 9 of 30 rolled-back documents. The confirmation of a shard with an accepted loss now delivers the
  suspension to every owner of its entries first. A power cut without a loss does not wait for other shards.

## What the tests found

- In the simulator, and independently on real processes, a transaction that handed a key over got `DuplicateKey` after its first shard had aborted it. The check now answers "pending" on a participant that lacks the transaction.
  The first fix missed the case in which a move had caused the abort, so that the new owner was no participant: 4 of 350 seeds.
  The second missed a range that had arrived but whose entry was not applied yet: 1 of 4,000 seeds.
- A transaction's look-up missed its own write after the participant had aborted it and the entry had been removed: 1 of 3,000 seeds. The commit failed, but the read had succeeded. Such a look-up now checks every participant, which costs a round trip.
- `verifyGlobalIndex` took the router's limit for a wait in the shard's queue, a few milliseconds in some seeds, as the deadline of a whole batch, and never finished: 2 of 4,000 seeds.
- A tester (a model) found that a rebuild accepted duplicates without a trace. They are now logged and alerted.
- The same tester found that a transaction ran one batch on its shards concurrently, so a statement could miss that an earlier one had released a unique key. The router may not know the index, so the shards refuse
  such a round, and the router then sends the statements in order.
- It also found that a session saw a value on a follower after a look-up had found it gone. The entries' time now advances the session. Making the look-up's own read wait for that time was rejected: its
  answer is right without it, and it would fail while the documents' primary is down.
- The Node.js driver's `createIndex` drops unknown options, so it creates a local index. The manual gives the command.

## Cost

`benchmarks/global_indexes.js --shards 3 --routers 1 --documents 20000 --rate 2000 --duration 2`, once, on three CPUs of a loaded host. At that rate a request's cost is mostly wake-ups, and one run was
disturbed, so these are rough. Server CPU time per operation, in µs:

| Index | Read by key | Look-up | Scan | Insert |
|---|---|---|---|---|
| None | 141 | | 406 | 476 |
| Local | 148 | 370 | 413 | 489 |
| Global | 160 | 248 | 446 | 647 |
| Global, unique | 357 | 218 | 483 | 715 |

On a quiet guest, six shards at 8,000 operations/s took 84 µs per read, 216 per look-up (2.6 reads) and 514 per insert, against 301 without an index (commit 72115c1, one run).
At [60 shards](../docs/performance.md#global-indexes) a look-up is 2.2 reads and an insert 1.2 plain ones. An update of another field took 659 µs against 606, but 710 with a local index, which does
no more work for it, so one run does not resolve that difference.

## Deliberate bugs

`tests/mutations/run.py` catches all five, without `--emphasize`:

| Mutation | First seed | Checker |
|---|---|---|
| `backfill_skipped` | 12 | `lookup` |
| `entry_removal_ignores_version` | 12 | `lookup` |
| `entry_released_despite_claim` | 15 | `lookup` |
| `truncated_lookup_unchecked` | 41 | `lookup` |
| `indexed_write_repeats` | 9 | `exactly_once` |

The last passed 60 seeds with `--emphasize global_indexes` at first. Jobs piled up on every shard, so a retry's candidates included the shard with its record, and retries came before the entry's removal. The workload now keeps few jobs, and repeats
three of ten commands after up to 300 ms. Random faults did not catch a look-up that ignores the removal tokens in 60 seeds; only its scenario does.
