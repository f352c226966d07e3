# `dbAdmin` read documents from the errors of index builds

**Found by:** A tester of the design (a model).

**Symptom:** The build of a `2dsphere`, `2d` or text index quoted a field of the document that a partial filter had selected.

**Cause:** The router redacted one error code, so each new message that quoted a value leaked it.

**Fix:** The origin decides, not the code. A user without `read` reaches documents only through the config service's operations. `decode_operation_error` gives
each of their errors a detail, and the router replaces the message of any client error with a detail unless the user may read the database. It first reloads
the users, because the quoted document may be newer than a revocation. A list of safe codes lost, since builds and planners share codes such as 2.
Such a user now gets only the code of a build that fails for another reason too. Whether a partial index builds still tells one bit, as in MongoDB.

**Tests:** `tests/regressions/design/index_build_error_leaks_values.py` and `access/operation_errors_need_read_privilege.py`.
