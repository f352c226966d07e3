# A write that is still searching at `maxTimeMS` fails with code 262

**Found by** a tester of the clients (a model).

**Symptom:** On a healthy cluster, a `findOneAndUpdate` whose search outlasts its `maxTimeMS` of 500 fails with the retryable code 262 instead of 50. The driver
repeats it, so the call takes twice as long.

**Cause:** The router gives code 50 only if it has seen progress in the last 100 ms. A shard runs the whole search of a single-document write in one request,
and reports nothing meanwhile.

**Fix:** The request says that its deadline is `maxTimeMS`. A shard that is still searching a tenth of that time before it, at most 100 ms, answers code 50 itself.
A wait for a fence or a majority is no search, and still gives 262.

**Rejected:** Counting the router's probes as progress: they show that the shard serves, not that this request advances. Progress reports need a new kind of message.

**Limit:** If the round trip exceeds the margin, the answer arrives too late and the code is 262.

**Test:** `tests/regressions/clients/searching_write_misreports_max_time.py`.
