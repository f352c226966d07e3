# A member with a full disk did not restart

**Found by** a tester of the storage layer (a model), in two ways. On XFS the store did not open although the ballast was untouched. On any file
system, an election spent the ballast's last mebibyte.

**Cause.** The ballast made room only before an append, as predicted from `statvfs`. XFS needs free blocks to create a file, and reports free
space when it has none. And the log wrote its whole backlog with the highest priority once a new term's entry was queued behind it.

**Fix.** Every creation, link, rename and append of RocksDB is repeated after ENOSPC, and the ballast releases more each time. Appends use
explicit offsets, so that they can be repeated. An election leaves the last 512 KiB to restarts.

The backlog still gets the other 512 KiB, because the term's first entry cannot be written before it.

**Tests.** In `tests/regressions/storage`: `full_xfs_disk_prevents_restart.py` and `election_spends_restart_reserve.py`.

**Open:** On commit e9ddb5d, beside 15 other clusters, `full_xfs_disk_prevents_restart.py` failed once: after 20 s one member was a candidate and two
were recovering, with ballasts of 0, 19 and 0 MiB. Three repetitions with less load passed. It is not diagnosed.
