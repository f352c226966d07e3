# Joins on one document exhausted a router

**Found by** a tester of inputs (a model).

**Symptom:** A `$graphLookup` with a large filter or `depthField`, or a `$lookup` with a long `foreignField`, took a router past 2 GiB in a second.

**Cause:** Each copied its large argument once per value or result, and memory was checked only between documents.

**Fix:** A subquery's filter and variables are built when it starts. `$lookup` lists its values in one `$in`. The remaining loops check their size.

**Test:** `tests/regressions/inputs/joins_exhaust_router_memory.py`.
