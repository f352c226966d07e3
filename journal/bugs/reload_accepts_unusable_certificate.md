# Nodes reloaded certificates that no handshake could use

**Found by:** A tester of the libraries (a model).

**Symptom:** An RSA certificate beside the EC key, or one for `serverAuth` alone, was logged as reloaded. Handshakes then failed.

**Cause:** OpenSSL compares a key only with the certificate of its own type, and the chain was verified without a purpose.

**Fix:** `TlsContext` checks the key, `node.pem` is verified for both roles, and `client.pem` for a server's. A node's start, operator commands and the archiver's
reloads verify the same, unless the host's time is outside the certificates' period. `issue-credentials` also checks the modes of all secrets in its source.

**Tests:** `tests/regressions/libraries/reload_accepts_unusable_certificate.py`; `CredentialsTest`.
