# A cursor outlived its user's role

**Found by** a tester of access control and extreme input (a model).

**Symptom:** After `revokeRolesFromUser`, an open stream or cursor returned new documents. A recreated user continued
its predecessor's stream.

**Cause:** `getMore` compared only the user's name.

**Fix:** `authorize` records what it grants to a command, and a cursor keeps that list with the user's identifier.
`getMore` checks it before and after its batch, because a stream can wait for as long as the client asks.

**Tests:** `tests/regressions/limits/revoked_role_keeps_stream.py`; `tests/operations/security.test.js` for a waiting
`getMore`.
