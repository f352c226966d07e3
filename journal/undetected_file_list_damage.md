# Damage in RocksDB's list of files passed the scrub

**Found by** a tester of the storage layer (a model), by reading.

| Damage | Why it passed | Fix | Test in `RocksDbFaultTest` |
|---|---|---|---|
| A wrong length or a truncation near the MANIFEST's end | RocksDB takes it for an interrupted append, and opens an older state | Each scrub checks that whole records fill the committed size | `AScrubFindsAnyInvertedByteOrTruncationOfTheManifest` |
| A wrong key range that 69cc460 [recorded after a failed read](ingestion_ignores_read_error.md) | Every checksum is right | The engine compares each ingested file's keys with its range when it opens, and is repaired on a mismatch | `AFileThatWasIngestedWithAWrongKeyRangeIsDamage` |

Such damage to the MANIFEST of a stopped member still gives an older state. Replication treats that as any old store: it replays its log, or rebuilds.
The check of ranges misses a single removed key outside the range, and cannot undo wrong values that were replicated.
