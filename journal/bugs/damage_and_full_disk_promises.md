# The manual contradicted itself on damaged primaries and full disks

**Found by** a reviewer of the manual's promises (a model).

## A damaged primary

One page said that routers repeat the requests that it failed, and another that `updateMany` and `deleteMany` fail with code 96, partly applied. The first
holds while any member is undamaged: `tests/regressions/storage/multi_write_on_damaged_primary.py` checks both commands' effects and counts. Code 96 needs
damage on every member. The command cannot complete while no member serves the block, and its earlier batches are committed. Both pages now say so.

## A full disk

The changelog said that a full disk stops no member and that deletes free it. There are two exceptions.

| Exception | Why it stays |
|---|---|
| Deletes fail once another program has taken every free byte and the ballast is used up | A delete must be durable in the log before it is acknowledged, and before a compaction frees its space. Any reserve for that is finite. |
| A member stops if a sync of the log or the MANIFEST fails | The kernel may have dropped the pages, so a repeated sync can succeed without them. Only reading the files again shows what is durable, and a restart does that. |

The second needs a file system that reports a full disk at the sync and not at the write. The log's direct writes report it at the write, and are repeated.
Reopening RocksDB inside the process was not tried: every snapshot would have to end first, which for clients equals a restart.
