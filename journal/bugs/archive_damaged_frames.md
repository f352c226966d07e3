# Damage in the archive ended it, or blocked later backups

Found by a tester of change streams and the archive (a model). A damaged size field was taken for a torn last frame, so a
roll-forward ended there with exit status 0. A damaged body failed every roll-forward, also of a backup that did not need that
frame.

## Cause

The reader could not continue after a frame that it could not read.

## Fix

It searches for the next intact frame by the Zstandard magic number and the checksum. Bytes are a torn frame only if none follows.
A roll-forward fails only if the intact frames of all files do not cover its interval, and then names the damaged files. The
format is unchanged.

Damage to the very last frame of an archive still looks like a torn write; the roll-forward prints the earlier end. A header
checksum would not tell the two apart either.

`tests/operations/archive.test.js` damaged the first frame of a file, which precedes the backup. It now damages a frame that the
roll-forward needs.

## Test

`tests/regressions/streams/damaged_frame_header_truncates_roll_forward.py` and
`tests/regressions/streams/damaged_old_frame_blocks_new_backup.py` fail on commit 69cc460 and pass with the fix.
