# A catalog command ran again and undid later commands

Found by testers of client histories, of routing and of plain use (models):

- After a partition of 4.5 s, TCP delivered the first request of an acknowledged `dropDatabase`, `createUser`, `createIndexes` or
  `collMod`, which dropped later data or brought back a user or a TTL index.
- A router that was paused for 2 s repeated a `renameCollection` with `dropTarget`, or a `dropDatabase` after a rename into the database.
- `createIndexes` and `shardCollection` recreated a collection that had been renamed or dropped meanwhile.
- Without any fault, a `createIndexes` that waited behind another build was planned again after a `dropIndexes`.

## Cause

A command was a goal, planned against the current catalog until it held. That is idempotent, but only while no other command runs. The
outcome existed only as catalog state, so a request that did not see that state in time started again.

## Fix

The config primary issues tickets, (term, sequence), which both identify and order commands. `docs/architecture.md` has the protocol.
Every change first copies the outcomes that the committed catalog shows into the commands' records (`add_command_outcomes`), so the
coordinators know nothing of commands.

| Option | Why not |
|---|---|
| A precondition per command | Leaves the next command open, and cannot tell a repetition its first outcome |
| An identity chosen by the router | Stops repetitions, but not the only request of a router that has died |
| A deadline alone | A client sees a router's death at once, long before the deadline |
| Tickets without the wait of 250 ms | A router with a longer round trip can lose every race |
| A new method that issues tickets | Needs a version check. A first request without a ticket is simply executed by a primary of commit 69cc460. |
| Records under keys of their own | A member of commit 69cc460 would not store them, and would differ after its upgrade |

A wrong guess: the router first inferred from its connections' protocol versions whether a primary of commit 69cc460 could have run a
request. A lost connection reports the oldest version, so two concurrent renames both succeeded in 2 of 100 seeds of the new workload.
The primary now says so itself.

`dropDatabase` starts all its drops in one change, after any rename out of the database. It removes the database's record under a second ticket.

## Costs

- Two more round trips with a quorum exchange per command, and one more for an implicit creation.
- The cluster record, which every command rewrites, holds up to 256 outcomes, and the running commands up to 1,280 records in all.
- A router that stops between its two requests delays other commands once, by up to 250 ms.
- A command whose outcome has been forgotten answers 262.

## Tests

`simulation/scenarios/command_identity_test.cc`, and in `tests/regressions` `history/delayed_drop_database.py`,
`history/delayed_catalog_commands.py`, `routing/rename_applied_twice.py`, `routing/drop_database_applied_twice.py`,
`routing/create_indexes_recreates_renamed_collection.py` and `routing/queued_command_repeats_index_change.py`.

The simulator had no model of names, indexes or users, so it passed these bugs. `simulation/catalog_workload` now has one.
It catches the mutation `command_without_identity`, which behaves as commit
69cc460, at seed 29, and `command_outcome_ignored` at seed 67.

`Bug29DropRequestsRepeatAfterRecreation` expected `ok` for a repeated first request of `dropDatabase`. That request now gets a ticket
and changes nothing, so the test also repeats the second.
