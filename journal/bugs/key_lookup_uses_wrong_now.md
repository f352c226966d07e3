# Pipelines without a shard's scan used a wrong `$$NOW`

**Found by** a tester of the [earlier fix](router_stage_wrong_now.md) (a model).

**Symptom:** On a router whose clock was a day ahead and not yet confirmed, a stage after a `$match` on document keys selected documents that were not
due. So did a change stream's `$match`.

**Cause:** Only a scan has the shard check the router's time. A read by keys has no such flag, and the router runs a stream's stages alone.

**Fix:** A pipeline whose router stages use `$$NOW` scans its keys. For streams, `config` and other sources of its own, the router checks the time: if
its clock is unconfirmed or other nodes' messages have overtaken it, it first reads the config members' clocks. The command has the right time or fails with code 262.

**Test:** `tests/regressions/expiry/key_lookup_uses_wrong_now.py`. Its read of `config` did not fail before the fix.
