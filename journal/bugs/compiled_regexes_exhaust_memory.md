# Many regular expressions exhausted a router's memory

**Found by** a tester of access control and extreme input (a model).

**Symptom:** A filter of 9 MB took a router past 4 GiB.

**Cause:** Nothing limited the sum of the compiled patterns. Each also kept the memory of its last match.

**Fix:** A compilation has a budget of 64 MiB for them. A match allocates and frees its own memory, at a cost that was
not measured.

**Tests:** `tests/regressions/limits/compiled_regexes_exhaust_memory.py`.
