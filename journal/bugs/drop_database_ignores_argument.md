# `{dropDatabase: "staging"}` dropped the current database

**Found by** a tester of the clients (a model).

**Symptom:** The command succeeded with any value, and dropped the database that it was sent to. MongoDB 7.0 refuses that mistake.

**Cause:** The router never read the command's value.

**Fix:** It must be the number 1. Other values fail before anything changes, with the codes that a `mongod` gave for them.

**Test:** `tests/regressions/clients/drop_database_ignores_argument.py`.
