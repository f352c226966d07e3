# Drivers that log in over OP_QUERY were refused

**Found by** a tester of the clients (a model).

**Symptom:** Node driver 3.7 with its default options failed with code 352 on a cluster with credentials. MongoDB 7.0 accepts it.

**Cause:** The router allowed only `hello` and `buildInfo` as OP_QUERY. The [earlier fix](driver_commands_refused.md) of that list was tested without credentials.

**Fix:** It also allows `saslStart` and `saslContinue`, which then take the same path as in an OP_MSG.

**Test:** `tests/regressions/clients/sasl_as_op_query_refused.py`.
