# Commands on transactions skipped a revocation

**Found by:** A tester of access control (a model).

**Symptom:** A user without roles repeated a `commitTransaction` that had exceeded `maxTimeMS`, and the insert appeared. A dropped `clusterAdmin` ran
`listTransactions`, `resolveTransaction`, `getShardVersion` and `clusterStatus` until its router's next poll.

**Cause:** Only a transaction's first commit was authorized. The other commands reached shards and the config service by calls that check no user.

**Fix:** Every commit is authorized, and one that is refused only resolves the transaction; see [the commit's other fix](commit_aborts_without_cause.md).
The two operator commands send `users_version`, so they still work without a config primary. `getShardVersion` confirms the user with the config service.
`clusterStatus` tries that and then a shard, for at most a second, because it must answer in any outage.

**Tests:** `tests/regressions/access/repeated_commit_skips_authorization.py`, `transaction_commands_skip_revocation.py` and `listings_skip_revocation.py`.
`unrelated_revocation_fails_no_request.py` checks that each refusal of a stale version is repeated for a user who is still authorized.
