# An archiver with the read-only credential could not be scraped

**Found by:** A tester of access control (a model).

**Symptom:** Clients refused its metrics port with "unsuitable certificate purpose".

**Cause:** The port presented the read-only certificate, which is only for TLS clients and has no names.

**Fix:** `issue-credentials --read-only` also writes `client.pem`, for loopback and the `--host` names. Members do not compare host names, so they now refuse a
server with the read-only common name. Those of 0.3.0 would accept it from someone who can take a member's address. With an older directory the archiver logs
the remedy and runs: refusing to start would leave a gap in the archive at an upgrade.

**Tests:** `tests/regressions/access/read_only_archiver_cannot_be_scraped.py`; `CredentialsTest.NoNodeAcceptsTheMonitoringCertificate`.
