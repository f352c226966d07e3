# Window functions, views and `$out`

## What a partition holds

| Option | Assessment |
|---|---|
| Its documents, in memory | 50,000 shipments would fill the limit, and the commonest window is a whole collection. Not built. |
| A cache of documents that pages to disk, as MongoDB has | A second way to spill, with random reads. Not built. |
| **Only the functions' inputs** | Chosen. Two instances of the one sorter get equal keys: one the documents, the other their inputs. A partition of a million documents with one number takes 28 MB. |

## Sliding windows

| Option | Assessment |
|---|---|
| Subtract the value that leaves | Each accumulator needs a second implementation, `$min` cannot do it, and a large term leaves its rounding error behind. Not built. |
| **A queue of two stacks over the states that shards already exchange** | Chosen. Every accumulator of `$group` slides without new code, at two additions and two merges for each document. |

The differential test disproved three guesses. In a range, `"current"` is the document's position and not its value, so it excludes ties on its side.
`$shift` gives its default for an absent field too. An output path enters arrays, as that of `$set` does.

## Views

| Option | Assessment |
|---|---|
| A new kind of catalog record | Backups, the archive, `recover-config`, drops and name conflicts would each need a case. Nothing would tell a router that its copy is stale. Not built. |
| The definition in the routing table, and `collMod` as a replacement | A query still has to ask a shard whether its table is current. Not built. |
| **An empty collection whose options hold the definition** | Chosen. The request that checks the table also returns the definition, so a view costs one round trip and works without the config service. |

A query is planned as usual, and its scan discovers the view, as it does a [default collation](collation.md). The plan is then turned back into stages, which follow the view's, and is planned again.
So joins needed no code for views.

## `$out`

It fills a temporary collection and renames it. An insert would create that collection again after a `dropDatabase`, so the rename names its first incarnation, and
publishes no partial result. The rename also names the target's incarnation and index version, or it could drop a collection that was sharded meanwhile.
One temporary name for each target would have cleaned up after a crash sooner, but two concurrent commands would then write into one collection.
