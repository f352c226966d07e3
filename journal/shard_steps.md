# One function decides what a shard lacks

## Problem

The repair of a shard, `reset-shard` and `recover-config` each compared a shard with the catalog in their own way, and built their own requests. The
catalog verifier copied the losses to the shards. A new option of a collection would have needed a rule in each, and they disagreed: the repair
deferred a collection's indexes during a re-keying, and `recover-config` took the shard's empty list for the truth.

## Decision

`plan_shard_steps(desired, reported)` is pure, and returns the next request for each collection.

| Caller | `desired` | `reported` |
|---|---|---|
| Repair | The catalog | The shard's report |
| `reset-shard` | The catalog | Empty |
| `recover-config` | Derived from all reports | The shard's report |

Every step carries a whole `CollectionMetadata`. A new option is a field there, and its change raises `index_version`, as a change of an index does.
The planner then needs no edit; a unit test passes a field that it does not know through each kind of step.

The coordinator of creations, renames and index changes shares `describe_desired_collection` and the creation request, but does not call the planner.
Two ways to make it do so were rejected by reading:

- **Read each owner's report before each step.** A report lists every tombstone, so each command would cost time in proportion to the catalog's history.
- **Derive the report from the catalog.** The coordinator would compute a difference that it already knows, and the planner would need cases that no
  repair has: a re-keying to the same key, and a rename that suspends expiry.

The coordinator's requests carry the whole record too, so it has no rule per option either.

## Deferred indexes

A repair re-keys a collection without its indexes, because one of them may refuse a document that a lost write had deleted. The shard now keeps their
definitions until it has built them, and `recover-config` puts them into the catalog. Letting the coordinator build them afterwards was rejected: the shard
would accept duplicates until then, and the failed build would remove the index. So such a shard goes on awaiting its confirmation, and the ordinary
repair builds them.
