# `$currentDate` moved a date backward

**Found by** a tester of the clients (a model).

**Symptom:** A `findOneAndUpdate` that had to search for its document stored a date 1.6 s before the one that another
update had stored meanwhile.

**Cause:** The date was the time at which the shard received the request.

**Fix:** The date is read when the document is changed, as the timestamp form already was, and is never before the
request's time. While the shard's clock is unconfirmed, the request's checked time still applies.

**Tests:** `tests/regressions/clients/current_date_goes_backward.py`.
