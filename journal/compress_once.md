# Compressing a document once

## Problem

In the steady state with data of four times the memory, LZ4 compression was 22% of the members' CPU time. Each written document was compressed up to three times on each member.

| Share of the members' samples, one profile of 20 s each on a busy guest | Before | After | Change |
|---|---|---|---|
| Compression by the value cache, on the loop | 8.1% | 1.3% | It adopts the blocks of the write-back |
| Compression by garbage collection | 5.8% | Under 0.1% | It copies verified records as they are. Its thread fell from 8.3 to 4.8 µs per operation. |
| Compression by the write-back | 8.2% | 7.5% | None |

A copy needs the same dictionary. One used to be replaced after every quarter of the store, and now only if a new sample is 5% better, or after 16 rewrites of the store.

A block that was read from the disk is still compressed again if the cache keeps it. Passing both forms through the read path would save that 1.3%.

## The codec

µs per document of 2 KB with a dictionary of 32 KiB, as the best of three or four passes over 20,000 on a busy guest.

| Variant | Bytes | Compress | Decompress |
|---|---|---|---|
| An attached dictionary | 823 | 7.5 | 2.4 |
| Acceleration 4 | 891 | 6.0 | 1.7 |
| Acceleration 8 | 984 | 5.4 | 2.3 |
| The input copied next to the dictionary | 823 | 8.0 | |
| **The output written next to a copy of the dictionary**, and then copied out | 823 | | **0.8** against 2.6 |

Acceleration trades a fifth of the time for a twelfth more bytes in every file and in the cache, and was not adopted. I expected an adjacent dictionary to speed up compression, and it did not. It
matters for decompression, where LZ4 calls `memmove` for each match in a separate one. That and the decompression itself were 30% of a cold scan's samples.

## Look-ups

A read by key kept no block in the block cache, which was right while blocks held documents. A block of pointers serves a hundred keys, so blocks under 8 KiB now stay. That gain was not measured alone.

Garbage collection still looks up every key of its victims, which is now half of its time. `MultiGet` would share their filters and blocks, but a wrong "not found" there deletes a document,
and RocksDB 7.8 has needed [three avoidances](rocksdb_version.md) already. Not built.
