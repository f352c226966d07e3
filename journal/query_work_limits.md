# Bounding the work of one query

## Problem

Slices of work on a loop thread were bounded by documents and bytes, but a client chooses how long one document takes.
Single commands on a three-member shard, in a release build on a busy host:

| Command | Effect |
|---|---|
| A `find` with a nested `$reduce` in `$expr` | 22 elections, and error 262 after 10 s |
| The same expression on 256 keys of an `$in`, or in an `updateMany` | The primary's loop was blocked for 8 to 9 s |
| One regular expression on a 15 MB string | The loop was blocked for 350 ms, and the primary was replaced |
| A projection that builds a large value from each row of `config.chunks` | The router ended at a cap of 4 GB |

## Options

| Option | Assessment |
|---|---|
| Evaluate everything on background threads | Not built. Every point read with a filter would pay for two thread switches. |
| Count evaluation steps across documents | Not built. It is deterministic, but every operator would need a cost that reflects its operands' sizes. |
| **End a slice after `slice_duration`, and lower the limits for one document** | Chosen. A command with one key reads no clock. |

Simulated work takes no time, so the simulator sets the duration to zero in a quarter of its seeds. Every slice then ends after
one document.

A router now ends a pipeline step at a bound on its output, and not only on its input.

## One budget for each document

The limit was first for each expression, so 200 fields of 900,000 steps each blocked the loop for seconds. Steps also ignored
the sizes of operands.

| Option | Assessment |
|---|---|
| Pass a counter to every evaluation | Not built. It would change the signature of each stage, update operator and projection node. |
| Check the clock inside an evaluation | Not built. A command's result would depend on the host's load. |
| **A thread-local budget that the outermost call resets** | Chosen. Evaluation never suspends, so no two commands share it. |

`WorkBudget` counts expression steps, bytes read and built, regular expression steps and a filter's comparisons. Compiling
has a budget too, because constants are evaluated then. The weights are estimates, not measurements. The price: a
quadratic expression, such as `$reduce` with `$concatArrays`, now fails at a few thousand elements, where MongoDB answers.

One fixed budget would refuse an `$unwind` of a large array, so each of its results adds 64 steps, and shards run such
pipelines only on a background thread.

## Searches by name

A path is found by a linear search, so 10,000 paths on a document with a million fields were unlimited work. On a busy host, with
the default election timeout:

| Update of a document with a million fields | Before | After |
|---|---|---|
| `$inc` of 10,000 existing fields | 420 ms | 83 ms |
| `$inc` of 10,000 new fields | 975 ms, and an election | 85 to 121 ms |
| `$rename` of absent fields | 2,100 ms for 200, and an election | 5,000 are refused after 110 ms |
| 1,000 `$unset` stages | 16 s, and two elections | Refused after 136 ms |
| `$set` of 10,000 fields of an empty document | 245 ms | 18 ms |

What can be linear now is: trees of more than 16 paths find a field by its hash, and the parser sorts a wide node once in place of
inserting in order. Every other search counts the fields that it passes against the document's budget.

**Wrong guess: only searches need counting.** The first version charged nothing for one pass of a projection, so 1,000 stages still
took 16 s. Charging for that exposed an older flaw, which an independent check found: the documents that `$sort` or `$group`
flushed had no budget of their own and shared what the thread had left, so large valid aggregations failed.

## Evidence

`tests/limits/queries.test.js` and `paths.test.js` run such commands under caps on memory and CPU time, and require that no
election takes place. The remaining case is in [the limits](../docs/limits.md#queries).
