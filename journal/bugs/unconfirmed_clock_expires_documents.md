# A time that nobody had confirmed was stored

**Found by:** A tester of the known issues and a tester of expiry (models).

**Symptom:** A primary whose clock was two days behind, beside a member that was down, stamped `$currentDate`; TTL deleted those
documents when the third member returned. A router that was paused for 20 s with its clocks gave a `$$NOW` that was 20 s old, with
the same effect.

**Cause:** Only expiry waited for a confirmed clock. A confirmed time was also carried on the monotonic clock for up to two rounds
of 5 s, and a node cannot see by itself that this clock has stopped.

**Fix:** Every request carries the router's time, on the clock that pinned its `$$NOW`. If the shard's time is within 2 s of it,
one of them is confirmed, and gossip has not overtaken the shard, nothing more happens. Otherwise the shard searches the request's
text for `$$NOW` and `$currentDate`, and for such a request runs a round of readings at once. That settles `$currentDate`. For
`$$NOW` the router must verify its own clock, because the shard cannot tell a stopped router from a delayed message; if the pinned
time proves wrong, the command fails with 262. A restore whose config primary is unconfirmed judges expiry by the later of two
hosts' clocks (not tested).

Rejected on paper: a round before each `$$NOW` command, which adds a round trip and needs the config service; and correcting
`$$NOW` on the shard, which gives one command different values on different shards.

Cost: up to 13 bytes and a clock reading on each side per request. A request with `$$NOW` that was delayed by over 2 s is sent
twice. The search also matches these words in data. `$$NOW` in a stage that only the router runs was at first not checked; see
[router_stage_wrong_now.md](router_stage_wrong_now.md).

**Test:** `tests/regressions/known/unconfirmed_clock_expires_documents.py`, `expiry/paused_router_stamps_expire_early.py`,
`TimeCheckTest`, `AgreedClockTest`.
