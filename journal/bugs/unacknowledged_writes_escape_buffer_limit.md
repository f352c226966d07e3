# `w: 0` writes escaped `max_client_buffer_bytes`

**Found by** a tester of access control and extreme input (a model).

**Symptom:** 150 writes of 15 MB took a router past 1 GiB at a limit of 64 MiB.

**Cause:** An eviction removed the charge and closed the connection, but an unacknowledged write outlives its
connection.

**Fix:** An eviction also stops the command, so such a write may be dropped. The script's peak is 122 MiB.

**Tests:** `tests/regressions/limits/unacknowledged_writes_escape_buffer_limit.py`.
