# Silent connections stopped a member

**Found by** a tester of access control and extreme input (a model).

**Symptom:** 2,500 TCP connections without a certificate made a primary with 1,024 descriptors exit.

**Cause:** Nothing limited the TLS handshakes in progress.

**Fix:** The internal listener aborts a handshake once a quarter of the limit on open files has been accepted after it.
It reads that limit at each connection; a first version read it once, and missed a limit that was lowered later.

**Tests:** `tests/regressions/limits/idle_connections_stop_member.py`.
