# A member with a full disk did not restart

**Found by** a tester of the storage layer (a model), in two ways. On XFS the store did not open although the ballast was untouched. On any file
system, an election spent the ballast's last mebibyte.

**Cause.** The ballast made room only before an append, as predicted from `statvfs`. XFS needs free blocks to create a file, and reports free
space when it has none. And the log wrote its whole backlog with the highest priority once a new term's entry was queued behind it.

**Fix.** Every creation, link, rename and append of RocksDB is repeated after ENOSPC, and the ballast releases more each time. Appends use
explicit offsets, so that they can be repeated. An election leaves the last 512 KiB to restarts.

The backlog still gets the other 512 KiB, because the term's first entry cannot be written before it.

**Tests.** In `tests/regressions/storage`: `full_xfs_disk_prevents_restart.py` and `election_spends_restart_reserve.py`.

## The other program took the ballast

On commit e9ddb5d, beside 15 other clusters, the XFS script failed once, with two ballasts used up. With a filler that ran every 2 ms instead of
every 200 ms, it failed in 2 of 2 runs.

**Cause.** The ballast synced its truncation before it repeated the write. ext4 needs that, but XFS hands the blocks out at once, so the filler took
them during the sync. A creation also began with 16 KiB, and needed several releases to reach what XFS reserves.

**Fix.** The write is repeated at once, and again after the sync. A creation, also of a log segment, releases 448 KiB and takes back what it did not
use. With the 2 ms filler, 2 of 2 runs then passed, and each ballast kept at least 10 of 20 MiB. A program that writes without any pause can
still win each race.

**Test.** `BallastTest`, whose XFS cases fail when the sync comes first.

A tester of this fix (a model) found that on XFS the ballast never took anything back, so one restart spent the election's part. XFS needs the
whole range of an allocation free, also the part that a file already has. The ballast now allocates only what it adds, and leaves 32 KiB for
metadata, so `BallastTest` now lets 20 creations cost 1 MiB instead of 512 KiB. `exhausted_xfs_restart_has_no_primary.py` shows it. A creation for an election may also borrow from the part for restarts. Its `--rolling` case failed in 5 of 6 runs, and is [still open](exhausted_shard_after_reboot.md).
