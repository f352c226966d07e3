# A manual for incidents

## Problem

The manual was accurate, but each fix had added its exception in the middle of a procedure, and each release its measurements. With the README and the changelog it had 57,000 words.
The step that could not be undone was the eighth sentence of its procedure, no alert had a response, and most figures described earlier releases.

## Decision

The pages are a guide, a reference and internals, with 41,000 words. They stay in one directory, because error messages of released binaries name `operations.md` and its headings.
`scripts/check_sources.py` checks links, the headings that messages name, and that each alert has a response.

## The procedures, as run

They ran with TLS on three loopback addresses. A script ran the units' command lines, so systemd and apt were not exercised.

| Procedure | Result |
|---|---|
| Deployment, a lost shard with a roll-forward, `trust-disk`, `accept-loss`, a lost config service | Every document was present after each |
| Upgrade from 0.2.0, rollback, a second upgrade and `finalize-upgrade`, under one PyMongo writer | 5,145 increments acknowledged and stored, and no error |
| A copy from MongoDB 7.0.34 under 1,273 writes | The checksums differed before the replay, and were equal after it |
| One of three routers paused, one run each | PyMongo's longest write took 27 s with its defaults, and 3.0 s with `connectTimeoutMS` and `heartbeatFrequencyMS` at 2,000 |
