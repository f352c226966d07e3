# A new archive waited for a dead member

Found by a tester of the fixes of the archive (a model). It then began at the member's return, without a gap report. The fault
came with the rule that history is lost only when every member has said so.

## Cause

A new archive first asks for the whole log, and the dead member might have held it.

## Fix

After any failure of that first request, it begins at the archiver's start time.

## Test

`tests/regressions/streams/new_archive_waits_for_dead_member.py`
