# A hashed TTL index deleted documents

**Found by:** A tester of expiry (a model), in a comparison with MongoDB 7.0.34.

**Symptom:** It deleted 40 of 200 documents, and MongoDB none.

**Cause:** Expiry did not look at the type of the index.

**Fix:** Hashed indexes give no expiry filter.

**Test:** `IndexSetTest.HashedIndexExpiresNothing`.
