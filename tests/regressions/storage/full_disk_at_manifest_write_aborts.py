"""A member aborts after a write-back has found no space for RocksDB's MANIFEST.

For 2 s, appends to a follower's MANIFEST fail with ENOSPC, as when the table file or another
program took the last block.

Expected (R11): the member keeps running, and its write-backs resume when the space returns.
Got: SIGABRT, "Assertion `number > 0' failed" in ExternalSstFileIngestionJob::Prepare.
--control fails the table file's writes with ENOSPC instead.
"""

import errno

from disk_faults import find_exit_in_write_back
from harness import IS_CONTROL, run_case

run_case(
    lambda: find_exit_in_write_back("table_write" if IS_CONTROL else "manifest_write", errno.ENOSPC)
)
