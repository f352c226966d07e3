# A settings file that is a pipe was taken for an empty one

**Found by** a tester of the operator's tools (a model).

**Symptom:** `--settings <(...)` with an unknown setting passed `--check`.

**Cause:** The file was read up to its size, which is zero for a pipe.

**Fix:** A pipe or a device is read to its end.

**Tests:** `tests/regressions/operations/piped_settings_ignored.py`.
