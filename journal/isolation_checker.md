# The isolation checker

## Problem

Other systems shipped transactions whose retries and failovers broke their isolation level, and only checkers of recorded histories found that. So the checker
precedes [transactions](transactions.md). It must accept exactly snapshot isolation plus Waybill's two further promises, and be cheap enough for every simulator seed.

Each document is a list, and each write appends a unique event, so the longest read of a key gives the order of its writes. The method is that of Kingsbury and Alvaro's Elle.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which cycles are forbidden? | Search the graph of transactions, and discard cycles with two consecutive read-write edges | Not built. Write skew makes large components, in which a forbidden cycle is hard to find. |
| | **Two nodes per transaction: its snapshot and its commit** | Read-write edges lead from a snapshot to a commit, and the others from a commit to a snapshot. Every cycle is then forbidden, and a correct history costs a few linear passes. |
| Real time | Add real-time edges to that graph | The first plan, and too strong. If A is acknowledged and then B begins on a shard whose clock is behind, a snapshot that overlaps both may hold B without A. Preventing that needs a central clock. |
| | **A second graph, with a node per commit and per read of one key** | Each must take effect at one instant of its transaction. That gives both promises and the linearizability of single documents. It also requires a snapshot to hold what an earlier read has seen, which the protocol gives. |
| The shortest cycle | A breadth-first search from every node | Quadratic. It runs until it has visited each edge of a component 256 times on average, so it is exact up to 256 nodes. |

The reads of aborted transactions are checked too, because an application acts on them before it learns of the abort. A transaction with an unknown outcome counts as committed once it is read.

The transfer checker needs no version order, so it also suits backups and streams. It bounds each balance by the acknowledged and the possible transfers, because a constant total misses a transfer that is lost or repeated as a whole.

## Evidence

| Test | Result |
|---|---|
| 5,000 random histories of five transactions, against a search of all commit orders and snapshots | The same verdict for each |
| A reference store with aborts and unknown outcomes, 100 seeds | No anomaly |
| Eleven defects of that store, ten seeds each | Each is caught with every seed |
| MongoDB 7.0.34, two shards and two routers, no faults, 4,000 operations; read concern `snapshot` | No anomaly; 654 aborts |
| The same with read concern `local`, which takes a snapshot per shard | 13 G-single and one G-nonadjacent |

`tests/promises/record_transactions.js` recorded MongoDB's histories. `waybill check-history --transactions FILE` checks one.

Copies of a `local` history, with parsing, in CPU seconds of three runs on a loaded host:

| Operations | 4,000 | 40,000 | 400,000 |
|---|---|---|---|
| Seconds | 0.05 to 0.06 | 0.53 to 0.60 | 6.1 to 6.5 |

## What failed

- A store that lost one participant's writes was caught, but under a misleading name. Each lost append joins the rest of the history into one component, whose shortest
  cycle was about the order of two appends. `lost_write` is now a check of its own. A component can still hide its longer cycles.
- The first history from MongoDB lacked all five appends of one committed transaction, which began just after the documents had been inserted through one of the routers.
  The recorder ignored `matchedCount`, so the cause is inferred: the snapshot preceded the inserts, and the updates matched nothing. MongoDB allows that, and Waybill
  will not. The recorder now upserts.
