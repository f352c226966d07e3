# Sequential queries took a router past 4 GiB

**Found by** a tester of limits (a model), who also found the cause.

**Symptom:** Each aggregation with 2,000 large regular expressions added about 110 MiB, although no cursor stayed open.

**Cause:** The freed programs coalesce into one extent. By default jemalloc does not split a freed extent for a request that is over 64 times smaller,
and a large heap keeps freed pages for ten minutes.

**Fix:** `lg_extent_max_active_fit:64` on every node. After 100 such commands the router's peak was 86 MiB.

**Cost:** Small blocks can now split an extent that a large message would have reused. That was not benchmarked.

**Test:** `tests/regressions/limits/router_retains_freed_regex_memory.py`.
