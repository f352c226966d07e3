# A stream's error gave a dropped user a later write

**Found by:** A tester of access control (a model).

**Symptom:** A waiting `getMore` failed in `$toInt` 5 s after `dropUser`, with the value of a later insert in its message.

**Cause:** The user was checked only for a batch with events.

**Fix:** A stream's client error is checked like its events, in the first batch and in `getMore`.

**Tests:** `tests/regressions/access/stream_error_reveals_later_write.py`.
