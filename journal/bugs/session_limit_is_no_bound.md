# The session limit is no bound on the shards' marks

**Found by:** A developer of the limit (a model). It is not changed.

**Symptom:** With `max_session_count=100`, of 1,000 new sessions that each wrote once, one connection got 100 admitted, and then a client that
reconnected after every ten got 571 more. A client that ended each session got all 1,000.

**Cause:** Both are by design: a new connection has a new share, and `endSessions` frees a session's slot. The shard keeps each mark for 24 hours.

| Option | Why not |
|---|---|
| Delete a mark at `endSessions`, or the oldest at a limit | A delayed duplicate of that session's write would apply again |
| Count ended sessions | Short-lived processes end their sessions as the drivers' specification says, and would be refused for good behaviour |
| A share for each client instead of each connection | The processes of one application on one host are one client, so one that leaks would stop the others' writes. Any client can change its name. |

**What is bounded:** The router's sets hold at most about four times the limit. Marks are on disk and expire, and each costs a write, so
their number is at most the writes of 24 hours. A client that may write can use more disk by inserting documents.
