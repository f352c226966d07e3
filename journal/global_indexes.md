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
| A document changes between two values of an `$in` while their shards are read | Two passes must agree. A document that changes there and back in step with both passes, each time after its old entry's removal, could still be missed. |
| The first entries in sort order may be stale | Only documents that sort before the last entry count toward the limit. Otherwise it reads eight times as many. |
| An array in a later field sorts by an element that the bounds may exclude | Such writes are refused |
| A repair that backfills would wait for shards that await their own repair | A repair skips the backfill, and a rebuild follows it |

A rebuild only adds holders to the same entry collection, so the surviving entries keep enforcing uniqueness. It cannot fail: it reports a duplicate and keeps both documents.

## What the tests found

- In the simulator, and independently on real processes, a transaction that handed a key over got `DuplicateKey` after its first shard had aborted it. The check now answers "pending" on a participant that lacks the transaction.
  The first fix missed the case in which a move had caused the abort, so that the new owner was no participant: 4 of 350 seeds.
- A tester (a model) found that a rebuild accepted duplicates without a trace. They are now logged and alerted.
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

None of the five deliberate bugs of global indexes in `tests/mutations/mutations.toml` has been shown to be caught. `indexed_write_repeats` passed 25 seeds with
`--emphasize global_indexes`, and the other four have not been run.
