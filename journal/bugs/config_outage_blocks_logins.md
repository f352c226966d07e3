# A config outage delayed every login by a second

**Found by** a tester of clients and drivers (a model).

**Symptom:** A client with `timeoutMS=800` could never connect.

**Cause:** Each login waited a second for the users, however long their loads had been failing.

**Fix:** Once a poll has timed out, a login waits 200 ms until a load succeeds again.

**Tests:** `tests/regressions/clients/config_outage_blocks_logins.py`.
