# One large insert over a router's slow link deposed healthy primaries

**Found by** a tester of this release's changes (a model), on real processes.

**Symptom.** With a router's link to a shard limited to 3 Mbit/s, an insert of 1 MB caused up to six hand-overs, or failed with code 91 or 262.

**Cause.** The router's questions waited in the socket and in the link's queue behind the request's fragments. It then called the primary silent, or itself isolated.

**Options.** The primary could ignore complaints while fragments arrive. It does not know which router complains, so one router's large writes would hide another's partition.

**Fix.** While a request is incomplete, the server repeats its credit frame as input arrives, at most every 25 ms. A router counts that as an answer. With only the complaints and
the search for a primary changed, three of four runs still failed with code 91, so the test for isolation counts it too. Six of six runs then passed, in 2.9 s each.

**Cost.** Up to 40 frames of 24 bytes a second on a connection. A caller of commit 69cc460 ignores a repeated credit, and a member of that commit sends none.

**Test.** `tests/regressions/replication/slow_router_link_causes_elections.py`.
