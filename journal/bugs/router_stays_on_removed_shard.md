# A router never left a removed shard that had lost an incoming move

**Found by** a tester of the recent fixes (a model).

**Symptom:** A shard lost its majority, and with it a move to it and its removal. Routers with a map from before the
removal failed that range's requests with code 262 until they restarted.

**Cause:** The shard answered that it had not reached the router's version. A router checks its map only after such an
answer with a detail, which this one lacked.

**Fix:** A shard that awaits no migration's decision adds the detail, so a router that has stalled refreshes its map.
Routers of commit 69cc460 follow the same rule. The first version always added it, and failed
`RefreshScenario.Bug35RecipientIsBehindRouter`: a recipient that is only late must cause no refresh.

**Tests:** `tests/regressions/operations/router_stays_on_removed_shard.py`.

**An unexplained failure:** With the fix, the script once failed in 1 of 14 runs beside other tests, and that output was not kept. It
then passed 168 of 168 runs, most at a load average of 45 to 85 on 32 cores: 48 with four clusters pinned to one core, half of those with random
pauses, and 20 with `added-again`. A port clash is suspected but not shown.
