# A write that is still searching at `maxTimeMS` fails with code 262

**Found by** a tester of the clients (a model). **Open.**

**Symptom:** On a healthy cluster, a `findOneAndUpdate` whose search outlasts its `maxTimeMS` of 500 fails with the retryable code 262 instead of 50. The driver
repeats it, so the call takes twice as long.

**Cause:** The router gives code 50 only if it has seen progress in the last 100 ms. A shard runs the whole search of a single-document write in one request,
and reports nothing meanwhile.

**Why it is open:** No fix was built. The router's probes of a silent shard are about 90 ms apart, and show that the shard serves, not that this request advances.
Counting them as progress could give the non-retryable code to a write that waits behind a fence or for a deposed primary, and would still give 262 after one late
probe. An exact fix needs progress reports that do not extend the deadline, which is a change of the protocol.

**Test:** `tests/regressions/clients/searching_write_misreports_max_time.py`.
