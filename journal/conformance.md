# A public test suite and three applications

## documentdb/functional-tests

The suite ran unmodified from outside the repository, on unsharded collections behind a router, without its tests of change streams, security, administration and replication, and without those that must run alone.
Only the tests that Waybill failed then ran on a standalone MongoDB 7.0. So a test that only Waybill passes counts too, and both rates are slightly too high.
The suite has changed since the run on release 0.2.0, which gave 64.5% and 94.7% against a sharded MongoDB.

| Tests | Count |
|---|---|
| Run | 59,396 |
| Passed | 49,473 |
| Failed, and passed by MongoDB | 6,633 |
| Of those, need an unsupported feature, by a script's reading of the error and the name | 4,860 |
| Pass rate | 88.2% |
| Pass rate without unsupported features | 96.5% |

Of the other 1,773 failures, 826 are another error code, 429 another result, 270 accept what MongoDB refuses, and 248 refuse what it accepts. Only samples of the differing results were read.
Most of those were [documented differences](../docs/queries.md#differences-from-mongodb-70), fields of statistics and of `explain`, or the consequence of an unsupported step in the test's set-up.
Four were bugs and are fixed: the deviation of an infinity, `$merge` with `let: null`, a null byte in a text, and a text field whose name has a dot.

The largest unsupported groups were capped and time series collections, wildcard indexes, `validateDBMetadata`, `$redact`, `$fill` and `$sampleRate`.

## Applications

Each ran once with its default settings on one shard, driven by a short script. None of these steps failed.

| Application | Steps |
|---|---|
| Parse Server | Start; sign-up, also refused in another case; login; objects; `$nearSphere`; a box; text search; a transactional batch |
| Payload 3.90.2 | Start; login; create; a list with a join field; a sort by a relationship; `near` |
| Better Auth, with transactions | Sign-up; sign-in; a session |
