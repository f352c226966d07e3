# What a member does with damaged data

## Problem

A member that read a corrupt block exited, and restarted with an empty store. A rebuild checksummed each chunk as the source read
it, so it copied damage faithfully. One inverted byte on a primary thus reached both followers, and a read of that block emptied all
three. An unreadable file made a crash loop, and an entry that failed to apply made every member drop its log.

## Options

| Question | Option | Assessment |
|---|---|---|
| Where is a copy verified? | At the source, before it sends | Misses damage in transit and on the receiver's disk, and loads the primary |
| | **At the receiver, with RocksDB's own block checksums** | Chosen. It costs a second read there. A failure makes the source scrub itself, so a receiver's bad disk cannot depose a primary. |
| How is the scrub done? | A scan of all keys | Resumable, but it skips filters, footers and blocks under range tombstones, and cached blocks |
| | **File by file, with direct I/O** | Chosen. The same function verifies a copy. |
| What happens to the log in a repair? | A staging log, as in a rebuild | The member would not count toward a quorum for the whole copy |
| | **The log stays, and the applier pauses** | Chosen. The checkpoint must be at or after the applied index, so the state never goes back. |
| What is repaired? | One block or file | Members' files differ, so that needs a repair by key range. Not built: three members with three different damaged blocks stay damaged. |

## What failed

- **Wrong guess: RocksDB verifies a block before it parses it.** A test that inverts each byte of a table file in turn found that
  the properties block is parsed first. Debian builds RocksDB with assertions, so that aborted the process, at every start. Eight more
  bytes, the global sequence number, are outside any checksum that RocksDB compares. `table_tail.cc` checks the footer, the
  metaindex and the properties before RocksDB sees the file.
- **Wrong guess: a router can tell "all copies are damaged" from 2 s of errors.** In the simulator, requests that had first waited
  for something else failed for good although a repair was 100 ms away. The primary now says so, once every peer has reported damage.
- A store that did not open accepted only a checkpoint that its log continues. After a power cut no peer could apply that far
  without an election, and the election needed this member: 1 seed in 4,000. **My first fix lost data:** it took any older state and moved the
  log aside, and the simulator found a seed in which that log had the only copy of two acknowledged entries. The member now tells its
  source that the log's base is committed, and keeps the log.
- A store that was damaged before its set's first election blocked that election for good (1 seed in 100,000): with no log, the member
  could not tell that its store had been empty, and it refused its peers' empty ones. An operator's step in the manual was the first answer.
  An empty log segment as the evidence would have changed the log's recovery. Now an engine at index 0 has a marker file, which the
  first write of a later index removes; a marked engine that does not open is created again.
- A follower rebuilt only from the primary. A damaged primary that needed this follower for its first commit could not hand over:
  1 seed in 1,500. A refused rebuild now tries another member.
- Twice a test's damage vanished, because the block was still in the block cache. A compaction then even wrote the intact copy.

## Damage at the start

A store with a missing or truncated file did not open, and such a member is no source for a merge. Three members that each lacked another file therefore had no primary, although two of them held each
document. The same truncation a moment after the start was repaired.

| What is damaged | Now |
|---|---|
| A value file | It opens on its first use, and each read tries again. The start only lists the directory, and 256 sizes are checked each second. |
| A table file | RocksDB opens a second time without `paranoid_checks`, and then fails only the reads of that file's range. Not if a file is missing while another is unlisted: the MANIFEST may then lack records, and opening would delete their files. |
| A value that the member loads before it joins | Those of replication, of a shard's catalog and transactions, and all of the config service's stay out of the value files. |
| The MANIFEST, a table file of level 0, or the block of the catalog or a dictionary | The store still does not open. A file of level 0 spans nearly all keys, so little would be readable. One intact member repairs two such peers. If there is none, the status names the procedure. |

An install had relied on the opening to notice a missing file of a copy, and now asks for the damage. Failed openings of a table count as failed reads of a scan, because RocksDB
[drops some errors](rocksdb_version.md). I could not make a test fail without that.
