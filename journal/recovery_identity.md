# Logs and lists across recoveries

## Problem

Testers (models) showed nine bugs with one mistake. A log was compared by a time, or a list of shards or members by a version, although a recovery
reuses or reorders both. The options below were weighed by reading; none but the chosen ones was built.

## What a non-voting member proves

Its log can hold a write that every voter has lost. But it could also hold an entry that no voter ever synced, because the primary sends while it syncs.

| Option | Outcome |
|---|---|
| Its applied time, as in 0.3.0 | Zero after a restart, because nothing is applied without a primary |
| Its last entry | A plain power cut of the main region would now and then need `accept-loss` |
| The commit index in its marker | Covers a restart but no reboot, and lags by one message. Used until the upgrade is finalized. |
| **Send it only committed entries, and use its last entry** | Chosen. It survives a power cut. The copy is later by one commit, and can get two messages per batch instead of one. |

The commands that give up entries compare the last entries by term and index. They wait for a member that is still reading its log.

## Members that `force-members` has removed

Two of them are a quorum of their own, and another shard stored index entries there.

| Option | Outcome |
|---|---|
| They step down when the survivor refuses their heartbeat | Done, but not enough: an idle primary sends one per second, and may not reach the survivor |
| The command waits until every shard has the new list | After the loss of a region, the other shards are still down |
| **Order the list before the rebuild of the indexes** | Chosen. The repair of the forced shard registers its members before it invalidates its indexes. A shard logs the catalog's version, and with it the list, before it takes an instruction. |

A shard's clients now follow its logged list. A reply that was awaited across that change is not trusted, and the request is repeated. An entry that went to a former member earlier is added by the rebuild.

## Shard identifiers in `recover-config`

The recovery numbered the shards from 1. Prepared transactions, unfinished commits, recovery tokens and the shards' clients all hold identifiers, and each
of them was a bug. The shards already log the list with its identifiers, so the recovery keeps them, and the highest one too.

That made a discarded shard look like a removed one, whose transactions are presumed aborted. So each shard logs the replica sets from which the catalog was
built. A coordinator that is not among them has lost its decision. The record is on the shards because the recovery needs it before a catalog exists.

| Who decides such a transaction | Outcome |
|---|---|
| The recovery, by an option | The operator would have to choose before any router can show the other shards' documents |
| The recovery, by presuming an abort | Loses a commit that the client was told of |
| **The operator afterwards, as after `reset-shard`** | Chosen. The recovery's renames and drops pass such a transaction, whose commit already omitted the writes of dropped collections. |
