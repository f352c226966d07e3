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

## A second pass

The same method, with 59,447 tests. The classifying script was written anew.

| Tests | Before | After |
|---|---|---|
| Passed | 49,501 | 50,176 |
| Failed, passed by a standalone MongoDB, and need an unsupported feature | 4,927 | 4,933 |
| The other such failures | 1,727 | 1,049 |
| Pass rate | 88.2% | 89.3% |
| Pass rate without unsupported features | 96.6% | 97.95%, which **misses** 98% |
| The same without the failures that a `mongos` shares | 97.1% | 98.3% |

The last row matters because a router presents itself as a `mongos`. Codes in which a `mongos` differs from a standalone server, such as that of `dropDatabase: 2`, were not changed.
Tests that only a `mongos` passes were not run on it, so that row is slightly too high as well.

Most of the gain is error codes. Reading the differing results led to [two wrong answers](geo_and_text.md#two-wrong-answers-that-the-generator-could-not-produce) of geospatial queries, and to the rounding of a decimal `expireAfterSeconds`.
Rerunning only the former failures would have hidden 44 new ones, most of them because a code applied to doubles but not to decimals.

Of the 1,049, 22 passed before. One is the order of two errors. The others depend on timing: follower reads without a session, and `listDatabases` while another test has a collection in `admin`.
The largest groups of differing results are fields of `serverStatus`, `hostInfo` and `drop`, the details of validation errors, dotted names in `$jsonSchema`, the last digit of distances,
and the covariance of decimals and infinities. MongoDB's covariances were not copied: it gives an infinite one for identical values.

## The geospatial, text and collation tests

After the change to [exact predicates](geo_and_text.md#the-geometry-library), 240 of these 3,491 tests fail that MongoDB 7.0.34 passes; with release 0.3.0, 247 do. Every differing result was read.
They are listed differences, unsupported features, `explain`, and the last digit of a distance in radians. Two points at the longitudes 180 and -180 had different distances, which is fixed.

## Applications

Each ran once with its default settings on one shard, driven by a short script. None of these steps failed.

| Application | Steps |
|---|---|
| Parse Server | Start; sign-up, also refused in another case; login; objects; `$nearSphere`; a box; text search; a transactional batch |
| Payload 3.90.2 | Start; login; create; a list with a join field; a sort by a relationship; `near` |
| Better Auth, with transactions | Sign-up; sign-in; a session |
