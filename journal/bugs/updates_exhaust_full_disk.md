# Updates used up the reserve and the ballast of a full disk for good

**Found by** a tester of storage (a model).

**Symptom:** Under `$inc` updates and a slow backup, or under updates of equal size whose new versions compress worse, members were left without a free byte. Deletes failed, and a drop freed
nothing, although no other program wrote to the disks.

**Cause:** The reserve refused only updates that enlarge a document, but each one writes a new version. While a snapshot kept one retired file, garbage collection copied nothing. Once a
write-back found no space, neither a collection nor a drop could commit, because both follow the frozen memtable.

**Fix:** A member does not reach that state by its own growth.

- `DiskSpace` measures how much the store has grown since the disk became full, with unwritten changes and retired files. Once that exceeds the remaining space, all updates are refused.
- A full disk's write-backs start at a sixteenth of the usable space, so they fit, and their garbage is collected early.
- Followers report their `SpaceShortage`, and inserts and updates need a quorum without it. Smaller disks on both followers would otherwise be exhausted by inserts.
- A member that the quorum leaves out gives up its copy of a backup's cut at three times that growth. The backup continues on the others.
- Garbage collection skips only the files that an old snapshot lists, and on a full disk it starts at 1 GiB of garbage at the latest.

| Rejected | Why |
|---|---|
| Refusing updates below half of the reserve | It would also refuse them when another program has filled the disk, for which the ballast exists |
| A least growth of 4 MiB, instead of 32 MiB | It refused updates that a small ballast could still hold after another program had taken the reserve |
| Committing a drop before the frozen memtable | The log's replay would then patch documents that are gone |
| Ending a backup as soon as the disk is full | That is when an operator wants one |

**Cost:** Updates can now fail with code 14031 on a full disk. With one member down, a full disk on the other follower refuses inserts.

**What remains:** A single follower with a smaller disk is still exhausted by what its peers admit, and needs space or an empty directory. Files that a rebuild's checkpoint keeps do not count as
growth. A restart begins the count again, with half of what is left.

**Tests:** `tests/regressions/storage/backup_on_full_disk_blocks_writes.py` and `equal_size_updates_exhaust_disk.py`.
