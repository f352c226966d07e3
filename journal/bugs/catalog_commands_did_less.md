# Catalog commands answered ok without their effect

**Found by:** Reading the code, and a tester of the core (models).

| Symptom | Cause | Fix |
|---|---|---|
| Two of eight concurrent `dropIndexes` of one index answered ok | A missing index counted as a reached goal | The request names the indexes that must exist; otherwise the router reads the list again |
| `numInitialChunks: 6` gave an existing collection one range, and was ignored for a ranged key | Only a creation read it | The re-keying splits at the same bounds, on the one owner. A ranged key is refused with 72. |
| `dropAllUsersFromDatabase` failed with 59 | It was missing from the unsupported commands | Added, with five commands for roles |
| A `drop` of a rename's target answered ok, and the target stayed listed | The rename's own tombstones reached its goal | It waits for the rename |

**Test:** `tests/regressions/routing/catalog_command_replies.py` and `dropped_rename_target_is_listed.py`.
