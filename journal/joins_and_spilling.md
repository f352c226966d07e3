# Joins in the router, and sorts that exceed memory

## Where a join runs

| Option | Assessment |
|---|---|
| On the shards, which query each other | Shards would need routing tables, retries and users' privileges, which only routers have. Not built. |
| In the router, one query for each input document | One round trip for each document. Not built. |
| **In the router, one query for a batch of input documents** | Chosen. |

`query/join` has no I/O. A join takes input documents, states the queries that it needs, and takes their results. The router runs those as
ordinary scans, so they follow moves and failovers like any other. The foreign documents all pass through one router, even if both collections have the same shard key.

At 100,000 shipments on a busy host, a `$lookup` by key for one day's shipments took 10.8 ms of server CPU against MongoDB's 61. A `$lookup` with a pipeline
cannot be batched in general, so equal combinations of variables share one query and 16 run at a time: 61 ms against 267.

Concurrency at every level of nested joins was a mistake: three levels ran 4,096 subqueries, and took a router above 2 GiB. Only the innermost join is concurrent now.

The differential test disproved two guesses about `$graphLookup`. MongoDB follows null only to documents that have the field, unlike `$lookup`. It
also follows a regular expression to the strings that match it, which is now a documented difference.

With a dotted `connectToField`, 84 of 50,000 generated commands differed, and the generator at first avoided such paths. The cause is MongoDB's cache. The first
input document that asks for null also gets the documents in which one element of an array lacks the field. Later ones get only the documents that hold null itself.
Each of the 84 answers equals MongoDB's when every input document is sent alone, so the generator has those paths again, and the test makes that comparison.

The join summed its subqueries' memory after each fetch, but a sort on the router loaded all its input within one fetch. So 16 sorts of 48 MB took a router with a
limit of 96 MiB above 512 MiB. A sort now returns after each round. A ledger with one entry for each source was not built: a source outlives its command, so
it could not remove its entry.

## One sorter

Sorts, groups and `$bucketAuto` share `ExternalSorter`. A group that exceeds its memory writes its partial states, in the form that shards already
send, as records keyed by the group. The merge then combines neighboring records, so no accumulator has code for spilling.

| Where the runs go | Assessment |
|---|---|
| A temporary collection | It would be replicated three times, logged and backed up. Not built. |
| The shards' disks | Runs would compete with the data for the space that the full-disk handling protects. Not built. |
| **Files without names on the router** | Chosen. A crash leaves nothing to clean up, and one quota covers all queries. |

A sort of all 100,000 shipments used half of MongoDB's CPU time, but 977 ms of wall time against 404 on the busy host: one router sorts what MongoDB's shards sort in parallel.

## A group on the shard key

The router merged every group, so a million tracking numbers cost it a hash table of a million entries, or a spill. A scan in key order meets the documents of one shard key consecutively, but a batch can end among them.

| Option | Assessment |
|---|---|
| End a batch only between two shard keys | One frequent key makes a batch unbounded. Not built. |
| Keep the open group on the shard between batches | That state would have to survive moves and failovers. Not built. |
| Hold back the current key's documents, and run a whole `$group` on them | Saves one merge for each group, but the results of a call then have no bound. Not built. |
| **Finish the states of a batch's inner keys on the shard, and send those of its first and last key as before** | Chosen. |

Sending a state is always correct. So a shard of an earlier release, a plan with an index, and a key with too many groups need no other mechanism, and the feature needs no cluster version.
