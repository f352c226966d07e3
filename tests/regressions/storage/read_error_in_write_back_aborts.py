"""A member aborts if it cannot read the last data block of the table file that it has just written.

Expected (R7, R13): a read error marks the member as damaged, or the write-back is repeated; the
process keeps running.
Got: SIGABRT, "Assertion `Valid()' failed" in ExternalSstFileIngestionJob::GetIngestedFileInfo.
--control fails reads in the middle of the table files with EIO instead.
"""

import errno

from disk_faults import find_exit_in_write_back
from harness import IS_CONTROL, run_case

run_case(lambda: find_exit_in_write_back("read" if IS_CONTROL else "last_block", errno.EIO))
