# The change events of a transaction

**Problem.** A commit logged the net change of each document, and streams derived their events from that. So they omitted writes, described an update differently, and
ordered one transaction's events by shard.

**Design.** From cluster version 0.4:

- A document that is written once keeps its one mutation and change record. The record now comes from the statement's own offsets, and has the statement's number.
- The second write of a document encodes the events of both, and each later write its own. The commit logs them as records without a document, and marks the net change as being only for restores. Snapshots, indexes,
  migrations and backups therefore still see one change per document.
- The router numbers the statements. Within one time, a resume token with a number sorts after those without, and then by the number. Earlier tokens keep their form and their order.

**Options that lost.**

- Logging every write as a mutation. A thousand increments in a document of 1 MB would hold 1 GB of versions until the commit, and exceed a limit that such a transaction met before.
- A separate event for every write. It is simpler, but logs each inserted document twice.
- Putting deletes first within a time. That fixes a change of the shard key, and breaks an insert that precedes a delete on another shard.

**Cost.** Seven bytes per record. The events of documents that are written again have a limit of their own, 32 MiB per shard, so a transaction that
replaces one large document many times can now fail with code 257.

**Test.** `tests/regressions/transactions/writes_differ_from_plain_writes.py` runs each sequence of writes plainly and as a transaction. On 0.3.0 it finds 77 differences.
