# Large index specifications made the catalog impossible to list

**Found by:** A tester of limits (a model).

**Symptom:** With 34 collections of 63 indexes of 65 kB, `listDatabases`, `listCollections`, `config.collections` and
`dropDatabase` failed with 146.

**Cause:** A listing sent every collection's index definitions in one message. Once that was fixed, `dropDatabase` failed again,
because it logs every record in one entry.

**Fix:** A listing of several collections omits the indexes' names and specifications, which none of its callers reads. A
database's drop omits the built indexes from its records if the entry would exceed 32 MiB. `recover-config` had
[the same limit](large_catalog_recovery.md).

**Test:** `tests/regressions/limits/large_catalog_breaks_listing.py`.
