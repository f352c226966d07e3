# Suspected faults of replication that did not show

Each was tried on real processes, on a shared host with a load average of 40 to 70.

| Suspicion | Trial | Result |
|---|---|---|
| A primary whose loop is behind notices a hung disk late or never | Its disk hung under 100 clients with CPU-heavy reads or updates. In 6 of 9 runs the primary also shared one CPU with a busy loop, at nice 8 to 15. | It handed over after 0.25 to 0.66 s. The delay grows with the loop's lag, as [designed](progress_rule.md). |
| Many routers that start at once replace healthy primaries | 50 routers with TLS were killed and started together beside 6 shards, and then all read and wrote every shard at once; 4 times. | No election and no `primary_stalled` |
| An entry fails to apply on every member | 75 s of random operators on documents of up to 2 MB, which are logged as patches and fragments, with 56 moves, drops and index builds and 28 kills; and 39 rounds of `replica_set_faults.py` | No `apply_failed`, and `compare-members` passed |

By reading, an entry fails to apply if a block that its patch or its fragments need is damaged, or if a program error has produced it. The first is
[repaired](bugs/different_damage_on_every_member.md). In the second case the set has no primary, on purpose: the entry may have been acknowledged, and skipping it would lose it
and every patch that builds on it.

An earlier promise check logged `apply_failed` five times. I found no copy of those logs, so their cause is unknown. A follower that meets injected damage logs
that event before its repair.
