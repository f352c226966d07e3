# restore --shard counted kept documents with a long _id as refused

**Found by:** A tester of the operator's tools (a model).

**Symptom:** Clients had inserted 1,000 documents of the backup again, each with an `_id` of 1,000 bytes. The command failed without a unique index, and its
repetition brought back some of them after their deletion.

**Cause:** After 1 MiB of errors, a reply keeps only their codes. The command needs the key pattern to tell an existing `_id` from a conflict.

**Fix:** A restore's duplicate `_id` errors are exempt from that limit. Exempting all its errors was rejected, because the request does not bound their size.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
