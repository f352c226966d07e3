# `createCollection` of an old Java driver failed

**Found by:** A tester of the clients (a model).

**Symptom:** Version 3.6.3 of the driver always sends `autoIndexId: true`, and got code 40415.

**Cause:** `create` did not list the field. A write concern likewise refused `getLastError`, `wOpTime`, `wElectionId` and a `wtimeout` that is not
a count, all of which MongoDB 7.0 accepts.

**Fix:** They are accepted. `autoIndexId: false` fails with code 50001, as on a MongoDB replica set.

**Test:** `tests/regressions/clients/java_create_collection_refused.py`.
