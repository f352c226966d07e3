# A `getMore` that was refused for overload was not repeated

**Found by** a tester of the clients (a model).

**Symptom:** At `max_running_command_count`, a `getMore` got code 462 without `SystemOverloadedError`, so the driver failed the scan.

**Cause:** Every resumable error of a `getMore` had the label `ResumableChangeStreamError` alone.

**Fix:** A refusal that precedes the command also has the labels of overload. A later 462 still lacks them, because it ends the cursor.

**Test:** `tests/regressions/clients/get_more_lacks_overload_labels.py`.
