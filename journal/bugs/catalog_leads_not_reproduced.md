# Suspected faults of the catalog that did not reproduce

**Found by:** Reading the code, or seen once (models). Each was tried on real processes unless the table says otherwise.

| Suspicion | Attempt | Result |
|---|---|---|
| A move to a shard that is then reset loses its range | The recipient lost its disks during the copy, and was reset after 0, 0.3 and 5 s | The move started again and completed, with 300 of 300 documents, also through an index and after a move back |
| A late `shardCollection`, `create`, `moveRange`, `dropIndexes` or balancer switch undoes a later command | In the simulator, `CommandScenario.LateDuplicatesUndoNoLaterCommand` repeats every request of each | Its ticket is used up, so nothing changes |
| `get_routing` misses a rename that starts while it is suspended, so a `drop` has no effect | 200 drops of the target beside a rename, up to 10 ms after its start | None left the target's document. The check is now in the loop that reads the table. |
| A client sets the flag that lifts the limit on index entries | Four spellings, in an index and in `createIndexes` and `insert` | Refused with 197 or 40415. Only `src/backup` sets it. |
| Concurrent failing `createIndexes` build again | 16 unique builds over 400,000 documents with one duplicate | All failed with 11000 in 1.2 s, the time of one build. A request that arrives after the failure rightly builds again. |
| A large routing table keeps a rebooted shard from its confirmation, whose request has no pages | Three reboots of a shard with 650 of 1,300 alternating ranges, whose bounds have 15.9 kB | It served within 3 s. Tables near the limit of a message were not tried. |
