# Routers did not learn of replaced config members

**Found by** a tester of replication and one of operations (models), on real processes.

**Symptom.** After two config members were replaced and the third failed, running routers reached no config member until they restarted.

**Cause.** A `ReplicaSetClient` learned members only from a refusal or a discovery, and neither happens while the old primary answers.
The shards' and the status page's clients had the same gap.

**Fix.** `ReplicaSetClient::follow_members` keeps one request open for up to 5 s, at each member, which is answered when the
committed membership changes. The routers' relay poll could have carried the list, but would not have served the shards.

**Cost.** Two such requests per 5 s from each router, three from each shard member, and a connection from each to every config member.
The load on a large cluster's config service was not measured.

**Tests.** `MembershipTest` in `src/replication/membership_test.cc`;
`tests/regressions/replication/router_does_not_learn_config_members.py`.
