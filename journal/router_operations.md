# Seeing and stopping operations, and sharing a router's limits

## Reaching the other routers

`currentOp`, `killOp` and the session commands must act on every router, but routers had no registry and accept no internal connection.

| Option | Why not |
|---|---|
| Routers listen on an internal port and register in the catalog | One more port and firewall rule for each router, and a durable record for a process that keeps no state |
| Ask the shards, as MongoDB does | Shards hold nothing between batches, so most of a long operation is invisible there |
| Poll the config primary | A new primary knows no router until its poll of the old one times out, so an answer would be silently incomplete just after a failover. `ReplicaSetClient` also starts discovery for any call older than 100 ms. |
| **Poll every config member; broadcast to all and merge a majority's answers** | Chosen. It costs three idle calls for each router every 10 s. A router receives an instruction up to three times, so it remembers the identifiers of session kills, the only instructions that are not idempotent. |

The first plan for stopping a command was a flag that the dispatcher tests before each attempt. That leaves a command waiting for a
stalled shard until its attempt ends, and needs a test in every loop. Cancelling the handler's coroutine needs neither. It required a
checked-out cursor to close in a destructor, and background jobs to own their data. A cancelled write reports an unknown outcome.

## One client at a limit

A router refused whoever came next, which is rarely the client that caused the limit to be reached.

- Closing the least recently used cursor or connection of all was rejected: a slow consumer's cursor is older than a leak's.
- A fixed quota for each client was rejected: it is one more constant, and wastes the limit while there are few clients.
- Chosen: the largest holder pays. Two processes of one application on one host are the same client, so cursors are also counted by
  connection, and a client's closed connections count as one. Otherwise a script that reconnects for each cursor would look small.

Sessions cannot be closed, because shards keep their high-water marks. So at the limit a connection may still begin its equal share.
A client that reconnects gets a new share, and one that sends `endSessions` was never limited. The limit slows a leak and does not bound it.

## Decimal keys

A decimal that equals a double only after rounding to 34 digits had that double's key. MongoDB 7.0.34 distinguishes them, also as two
`_id` values, so the key had to change. Stored keys are not converted. A conversion beside traffic is unsound: an update before it
reaches a document leaves an index entry that no later scan of documents can find. A conversion before serving would read every
document of every shard during the upgrade, for a value that few hold. The changelog has a query that finds them.
