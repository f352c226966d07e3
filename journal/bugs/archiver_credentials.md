# The rotation of credentials cut the archiver off

Found by a tester of open leads (a model). It logged failed handshakes until the logs had been trimmed.

## Cause

It read its credentials once.

## Fix

It reads them every two seconds.

## Test

`tests/regressions/leads/credential_rotation_stops_archiver.py` fails on commit 69cc460 and passes with the fix.
