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

## Long values

LZ4's streaming interface, which a dictionary needs, uses a table of 32-bit positions. Its plain interface has a faster one of 16 bits for inputs below 64 KB. The table has shipments with 300 events, of 45 KB,
as the best of five passes over 200 on a busy guest.

| Variant | Bytes | µs to compress |
|---|---|---|
| With a dictionary of 32 KiB | 21,600 | 126 |
| **Without** | 21,000 | 60 |
| Without, at acceleration 2 | 21,600 | 43 |

A value above 16 KiB is therefore compressed without the dictionary. Its block still decompresses with one, so the format is unchanged.

## An encoder of our own

A prototype wrote LZ4 blocks from a copy of the input beside the dictionary, with a constant table for the dictionary, a small one for the input, and comparisons of 16 bytes without branches. Cells are bytes and µs per
2 KB, as the best of seven passes.

| Encoder | Shipments | English text | JSON |
|---|---|---|---|
| The library | 841, 6.6 | 1,252, 9.4 | 835, 6.4 |
| Hashes of 6 bytes | 772, 5.7 | 1,175, 7.2 | 779, 5.1 |
| That, without extending matches backwards | 783, 5.2 | 1,203, 6.6 | 794, 4.7 |
| Hashes of 5 bytes, and only the dictionary's table | 793, 4.9 | 1,209, 7.4 | 939, 4.6 |

I had expected half the time. A fifth of it is 2% of the members' CPU time, which does not justify an encoder of our own for the only copies of the data. Not adopted.
