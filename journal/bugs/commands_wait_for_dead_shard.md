# Catalog commands waited without end for a dead shard

Found by a tester of the known issues (a model). Moves, drops, renames and index builds had no reply after 135 s, and the rename
blocked the collection's healthy shard. A tester of the operator's tools (a model) found the opposite in `restore`, which gave up after
60 s behind a healthy migration.

## Cause

The config service answered `timeout` every second whether or not the work advanced. The router took that for progress, and `restore`
never did.

## Fix

The timeout now says whether a shard that the command waits for has a failing call, and names it. Routers and tools start their timeout
again only if none has. An index change or a re-keying waits for the owners, a move for its two shards, and a creation, drop or rename
for any shard, because session marks come from earlier incarnations.

A rename first asks every owner for an answer, which costs one round trip. It cannot be undone, so a shard that dies after that check
still blocks the collection until it returns or is reset. A shard that answers polls without advancing its build counts as progress.

## Test

`tests/regressions/known/commands_wait_for_dead_shard.py`, `tests/regressions/operations/restore_times_out_behind_migration.py`,
`CommandScenario.CommandFailsWhenItsShardMakesNoProgress` and `CommandScenario.RenameDoesNotStartWithoutEveryOwner`.

`tests/regressions/routing/rename_applied_twice.py` prolonged its rename by pausing the source's shard, which now keeps the rename from
starting. It pauses the target's shard instead, and still fails on commit 69cc460.
