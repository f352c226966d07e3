# Overload refused commits and aborts

**Found by** a tester of other testers' leads (a model).

**Symptom:** At `max_running_command_count`, an abort was refused, the driver ignored that, and the transaction's locks lasted for a minute.

**Cause:** The limit applied to every command with a privilege.

**Fix:** It exempts both commands. Each connection runs one command, so `max_connection_count` still bounds them.

**Tests:** `tests/regressions/transactions/overload_splits_or_prolongs_transaction.py`.
