# Three requests that MongoDB accepts were refused

**Found by** a tester of clients and drivers (a model).

**Symptom:** Debian's Java driver sends `buildinfo` as OP_QUERY, and could not connect. `collMod` failed under
`apiStrict`, and `createIndexes` with the C driver's `dropDups`.

**Cause:** Each was missing from a list.

**Fix:** They are accepted, and `dropDups` is ignored. The Java driver's two messages were tested, not the driver.

**Tests:** `tests/regressions/clients/java_driver_cannot_connect.py` and
`tests/regressions/clients/legal_driver_commands_refused.py`.
