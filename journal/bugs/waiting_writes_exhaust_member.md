# Large writes from many routers exhausted a member

**Found by** the developer of the limits on memory, from a lead in [large_writes.md](../large_writes.md) (a model).

**Symptom:** Clients of 16 routers inserted 400 documents of 3.5 MB at once. With `cache_bytes=64MiB` the primary passed
1 GiB, and after it was killed its successor did too.

**Cause:** A member limited its queue per connection, and its running requests by number. Nothing limited their bytes
across routers.

**Fix:** The server charges each request of several fragments from its first fragment to its end. Above 128 MiB it
refuses further ones at their first fragment, so the router stops sending and repeats later. The same load then peaked
at 245 MiB (one run), and every insert succeeded. A caller that sends no fragment for a second is not counted, so that a
paused router blocks nobody. Requests up to 64 KiB are still limited only by number, to 2 GiB. The cost is a back-off
for large writes to a shard that is already saturated, in no fair order.

**Tests:** `tests/regressions/leads/waiting_writes_exhaust_member.py`.
