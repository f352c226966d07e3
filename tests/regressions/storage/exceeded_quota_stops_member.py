"""A member exits when a write-back exceeds a disk quota, although the log and a rebuild treat
EDQUOT as a full disk.

Expected (R11): the member keeps running, and its write-backs resume when the space returns.
Got: fatal_error "storage failed: IoError: ... Disk quota exceeded".
--control uses ENOSPC.
"""

import errno

from disk_faults import find_exit_in_write_back
from harness import IS_CONTROL, run_case

run_case(
    lambda: find_exit_in_write_back("table_write", errno.ENOSPC if IS_CONTROL else errno.EDQUOT)
)
