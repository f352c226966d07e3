# Unauthenticated connections evicted users

**Found by** a tester of access control and extreme input (a model).

**Symptom:** 230 connections with different application names filled a router of 200, and users got code 462.

**Cause:** The peer chose its own client identity, so the application was the largest client. An awaitable `hello` made
a connection look busy.

**Fix:** Before its login a connection belongs to its host, and is idle since it was accepted. While such connections
are over a quarter of all, only they are displaced. Always displacing them first would let one large application close
other applications' monitors, which never log in. So at the limit, unauthenticated peers can still take a quarter of the
connections.

**Correction:** A tester of this fix (a model) showed that the monitors of 40 small clients exceed that quarter, so a
large client evicted them: 136 to 297 heartbeats failed. Each logged-in connection now exempts two unauthenticated ones
with its host and metadata. Exempting by host alone would have protected any peer behind the applications' load
balancer. `tests/regressions/limits/large_client_evicts_monitors.py` shows it.

**Tests:** `tests/regressions/limits/unauthenticated_connections_lock_out_users.py`; `connection_limiter_test.cc` for
many hosts.
