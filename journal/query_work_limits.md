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

## Evidence

`tests/limits/queries.test.js` runs such commands under caps on memory and CPU time, and requires that no election
takes place. The remaining case is in [the limits](../docs/limits.md#queries).
