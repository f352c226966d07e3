# Collations

Parse Server does not start without a case-insensitive index, and sorted lists of names need a locale's order.

## How a collation reaches a comparison

| Option | Assessment |
|---|---|
| A thread-local collator for the duration of a request | No signature changes, but a shard key, a partial filter and a validator each need another collation within one request. A missed reset would misplace a document. Not built. |
| A shared pointer to an ICU collator in each node | 16 bytes and a reference count in every filter and expression node. Interning instead has no bound: clients can name about a million combinations. Not built. |
| **A value of 4 bytes: a locale's number and the option bits** | Chosen. It fits in the padding of the nodes, and comparing two collations is comparing two integers. Each thread keeps its last 16 collators. |

Every function that compares takes the simple collation by default, so keys of documents cannot get another by accident. Each predicate knows its own collation, and each
index field too. One function, `has_comparable_operands`, decides whether a predicate bounds a key, for indexes and for the shard key alike.

## The collection's default

The default is part of the routing table, since a router needs it to select shards. It never changes within an incarnation, so the existing check of the incarnation protects it.

| Option | Assessment |
|---|---|
| Look up the table before planning | A second look-up for every query, and a stale table still needs a second plan. Not built. |
| **Plan for no default, and plan again when the scan meets one** | Chosen. One path serves the first query and a stale table. A collection with a default pays a second compilation, with no I/O. |

`_id` is then unique under the collation, which the document keys cannot enforce. The index `_id_` gets entries, as it already does under another shard key.

## Versions of ICU

| Option | Assessment |
|---|---|
| Freeze one version in the repository, as MongoDB does with 57 | A copy of ICU to maintain. Not built. |
| Rebuild an index when the version changes | Members are upgraded one at a time, so both versions would write one index. A unique index can also gain duplicates. Not built. |
| **Store the version, and refuse** | Chosen. Requests carry it too, so the sort keys of two versions are never merged. |

Debian's static archives add 33 MB to the binary, nearly all of it data that stays on disk until a locale is used.

## Testing

A third of the differential scenarios have a collation, as the collection's default or on single commands and indexes, and vary the case of their strings.
One rewrite of pipelines was wrong under a collation, and was found by reading: a regular expression on a group's key was also applied to the group's input.
