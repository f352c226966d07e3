# `dropDatabase` beside a writer had no event

**Found by:** A tester of clients (a model).

**Symptom:** In 15% to 65% of the drops beside one writer, streams got no `dropDatabase` event, and a database's stream continued into the new database.

**Cause:** The event was the removal of the database's record. That was a second request, which did nothing if an insert had created a collection meanwhile,
and which a stopped router never sent.

**Fix:** The command marks the collections that it drops, and the entry that removes the last of them has the event. Until then no collection of that database is
created, becomes visible or is the target of a rename. A late event without that wait was rejected: a consumer that applies it would drop the writes to the new
collections. A creation that began before the drop keeps the database's record, so that entry names the database in a field for streams alone.

**Cost:** While a shard that a `dropDatabase` needs is down, no collection can be created in that database. A config primary of release 0.3.0 ignores the marks, and behaves as before.

**Tests:** `tests/regressions/clients/drop_database_lacks_events.py`, and `CollectionPlansTest.DatabaseDropEndsWithItsLastCollectionAndPrecedesCreations`.
