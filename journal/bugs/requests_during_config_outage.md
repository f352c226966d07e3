# The manual promised that all requests continue without the config service

**Found by:** A comparison of the manual with the project's promises (a model).

**Symptom:** `architecture.md` said that requests continue while the config service is down, and other pages named exceptions.

The promises allow a delay or a retryable error during elections and migrations, and forbid a guess. `guarantees.md` now has one list
of the exceptions, to which `architecture.md` links.

| Exception | Why it stays |
|---|---|
| A fenced range | The commit is one entry of the config log. A donor that cannot read it cannot tell a committed move from an aborted one, and a timeout would allow two owners. A commit point in a shard's log would move the dependency to that shard. |
| A change stream | Without the config log it cannot tell whether a drop or a rename precedes the next write |
| A router far behind | A refusal is bounded, and a shard hears only of its own moves |
| The first write after a recreation | Only the marks of the dropped collection tell it from a retry. The alternative makes every creation wait for all of them. |
| A shard whose majority has rebooted | It cannot tell current disks from old ones; see `rolled_back_shard_contradicts_catalog.md` |

The same comparison found two exceptions after `recover-config`. An omitted shard is refused (`recovery_omits_shard.md`), and so is a
retry across a drop (`recovery_repeats_dropped_write.md`, `recovery_forgets_marks_without_shard.md`).
