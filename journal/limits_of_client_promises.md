# Where clients cannot be promised more

A review of the manual against the brief (by a model) found these statements, which promise less than the brief or than another page.
The arguments are by reading. The pages now agree.

| Statement | Why it stands |
|---|---|
| A retry after 30 minutes gets code 217, and one after 24 hours may run again | To a shard that has forgotten a session, a retry equals a new session's first write: drivers send no time or other proof of age. Remembering every session for ever has no bound. MongoDB forgets after 30 minutes. |
| Follower reads are monotonic only in an explicit, causally consistent session | Routers are stateless, so the client must carry its last time, and drivers send `afterClusterTime` only in such a session. An implicit session lasts one operation. A client that turns causal consistency off has asked for less. |
| The lag bound depends on a clock | A follower that is cut off can learn that time has passed only from its own clock or from the router's. It uses both. |
| Codes 175 and 50, and 262 of an `updateMany`, are not retried | The brief asks for retryable refusals in elections and migrations, which routers absorb until the deadline. 175 follows a drop, where a retry would write to another collection. 50 is the client's own limit. An `updateMany` has no `txnNumber`, so a driver's retry could apply it twice. |
| A cursor ends with its router | It holds sorted or grouped results that exist nowhere else, and drivers send `getMore` only to that router. |
| `cluster stop` kills after 15 s | It stops every node of a local cluster, so no client could continue. Acknowledged writes are durable. |
| A cold router, or one that meets a recreated collection, fetches a full map | It has no version from which a delta could start. Concurrent requests share one fetch. |
| Failovers on separate machines exceeded the simulator's limits, and at most 15 shards ran at the full rate | These are measurements, not promises of the brief. The pages give each figure with its method. |
