# Damage in RocksDB's list of files passed the scrub

**Found by** a tester of the storage layer (a model), by reading.

| Damage | Why it passed | Fix | Test in `RocksDbFaultTest` |
|---|---|---|---|
| A wrong length or a truncation near the MANIFEST's end | RocksDB takes it for an interrupted append, and opens an older state | Each scrub checks that whole records fill the committed size | `AScrubFindsAnyInvertedByteOrTruncationOfTheManifest` |
| A wrong key range that 69cc460 [recorded after a failed read](ingestion_ignores_read_error.md) | Every checksum is right | The engine compares each ingested file's keys with its range when it opens, and is repaired on a mismatch | `AFileThatWasIngestedWithAWrongKeyRangeIsDamage` |

## On a stopped member

A wrong length in the last records opened an older state without a report, and RocksDB deleted the newer table files. Replication treated that as an old
disk, which is safe only for one member at a time. The engine now opens the older state only [if the log continues from it](torn_manifest_append_stops_set.md).
Otherwise the member keeps its files and its log until it is repaired.

**Tests.** `RocksDbFaultTest.AnInvertedByteOfTheManifestDoesNotOpenAnOlderState`, and
`tests/regressions/storage/damaged_manifest_length_opens_older_state.py`.

A MANIFEST that is truncated exactly between two records still gives an older state unchecked. The member replays its log, or rebuilds.

## A compaction of a file with a wrong range

Two trials on RocksDB 7.8.3 alone, with a file that was ingested during a failed read:

| The other inputs' ranges | Result |
|---|---|
| Cover the file's keys | The compaction reads the whole file, and its hidden keys return. |
| Do not | RocksDB refuses the overlapping output with `Corruption`, which the engine reports as damage. |

A compaction that is due at the start could precede the check of ranges. It did not in 180 starts.

The check of ranges misses a single removed key outside the range, and cannot undo wrong values that were replicated.
