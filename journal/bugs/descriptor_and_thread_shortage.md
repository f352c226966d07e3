# A member stopped at its limit of open files or threads

**Found by** a tester of disk faults (a model), who lowered a follower's limit on open files during inserts. It exited with `fatal_error` at its next log
segment or write-back. A tester of the storage layer saw, by reading, that a failure to create a thread was uncaught.

**Cause.** Every error of the log, a write-back or an install except a full disk was fatal. `std::thread` throws, and only one of its callers caught that.

**Fix.** While a node serves, a background thread that gets EMFILE or ENFILE repeats the call every 10 ms, in Waybill's file system and in RocksDB's. The job
then looks like one on a hung disk, so the progress rule applies. The node logs `resource_shortage`. The event loop never waits, because it closes the
connections, and neither do the commands of the CLI.

A job whose pool gets no thread stays queued, and the creation is repeated every 100 ms. The log's writer, the allocator's threads and the deletion thread of
a new engine also outlast a failure. If RocksDB's shared threads cannot start with the node, it exits with a message.

| Rejected | Why |
|---|---|
| An error code that callers treat like a full disk | A truncation of the log, a switch of the MANIFEST and an install cannot be repeated from their start. |
| Spare descriptors, which a failed call releases | The listener could take them first, and RocksDB needs one for each table file. |

## Inside `DB::Open`

A tester (a model) suspected this by reading. With a preloaded `pthread_create` that fails from its n-th call, a restarting member exited with a message for the
first four calls, and in most runs with SIGSEGV for the fifth. That is RocksDB's timer thread, which starts last. The exception leaked an open database, whose
deletion job then used the destroyed environment.

An empty database in memory now starts the shared threads and stays open, so `DB::Open` of a store creates no thread. It costs about 0.4 MB per member. Leaking the environment too would have ended
the crash. But a member whose store did not open starts the timer only when it verifies a copy, and the leaked database would keep that directory's lock.

**Remainder.** If the limit allows RocksDB's threads but not the log's writer, the member waits for threads, and logs that only once the shortage ends or it stops.

**Tests.** `ResourceShortageTest`, `tests/regressions/disks/descriptor_shortage_stops_member.py` and
`tests/regressions/storage/thread_shortage_at_start_crashes.py`.
