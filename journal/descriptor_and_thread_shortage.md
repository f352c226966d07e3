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

**Untested.** The failure paths of the allocator's and RocksDB's threads.

**Tests.** `ResourceShortageTest`, and `tests/regressions/disks/descriptor_shortage_stops_member.py`.
