# Change streams exhausted routers and members, or ended with code 146

**Found by** testers of streams and of limits (models).

| Symptom | Cause | Fix |
|---|---|---|
| 800 streams that resumed on 12 shards took a router past 2 GiB | Each fetched 512 KiB of every log without a charge | A fetch waits for its memory, and asks for less when that is short. A stream discards a reply that exceeds the limit, and reads it again once it has the memory. |
| 150 streams that resumed across a transaction of 27 MB took a primary to 2.5 GiB | Each joined all its fragments at once | Reads of the log and of fragments wait for their budgets |
| One document of 8 MB took a router with 400 streams to 3.2 GiB | Each built its own event at once | A stream waits for the memory of its events, and releases it before it waits for changes |
| One commit of 20 MB ended 76 of 200 streams with code 146 | Each cursor was charged for 64 changes of the shared feed | A stream holds 256 KiB of them, and pays its share. One that still exceeds `max_cursor_bytes` gets its batch and loses its cursor, so its driver resumes. |

See [the budgets](../memory_budget.md).

**Cost:** A router that lacks memory returns empty batches, and may read a large write several times.

**Tests:** In `tests/regressions/`: `limits/resuming_streams_exhaust_router.py`, and `streams/resuming_streams_exhaust_member.py`, `large_event_exhausts_router.py`, `large_commit_ends_streams.py` and `streams_continue_without_memory.py`.
