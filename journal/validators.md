# Validators as part of a collection's metadata

## Problem

Every shard of a collection must enforce the same validator, also one that receives its first range later, and `collMod` must not return before they do.

## Options

| Option | Assessment |
|---|---|
| Check in the router | A router does not see the result of an update. Not built. |
| A record and a protocol of their own | Moves, renames, backups and `recover-config` would each need new code. Not built. |
| **One document of options in `CollectionMetadata`** | Chosen. It travels wherever the indexes do, and the [reconciler](shard_steps.md) installs it. |

A shard of release 0.2.0 would ignore the options, so the config service refuses them until the upgrade is finalized.

Only a client's write is checked. A move or a restore must copy a document that predates its validator.

## Choices that differ from MongoDB

- The error names the first failing rule and quotes no value of the document. A write error is stored in the retry record, so its size must be bounded.
- `$rand` and `$$NOW` are refused. A write can be evaluated twice, once in the background and again after a conflict, and must get one verdict.
