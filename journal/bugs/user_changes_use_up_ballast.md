# Changes of the catalog use up an exhausted shard's ballast (open)

**Found by** the developers (models).

**Symptom:** After 200 `createUser` commands, an exhausted shard cannot log a drop, which fails with code 262.

**Cause:** Every shard logs the catalog's version and the changed users, and these entries need no capacity. Each costs 16 KiB of ballast while another program takes what a write leaves, so
about 30 of them use up the log's last 512 KiB.

**An attempt that failed:** The shard admitted 16 such entries after each entry of another kind, and 32 KiB of users. The ballast then stayed at 1.2 MiB, but the drop still failed: a shard logs the
catalog's version before a step takes effect, and it refused that entry too. The request must say that a drop awaits it, and those requests need their own allowance. That is untried.

**Test:** `tests/regressions/storage/user_changes_use_up_ballast.py`, which is open.
