# Whole documents or exact patches in a shard's log

## Problem

Appending a scan event changes about 150 bytes of a 2 KB shipment. Logging the resulting document sends, checksums and
syncs all of it on three members. A patch avoids that, but each follower must then read the predecessor.

## What an entry holds

An entry is a list of changes to storage keys. Documents, index entries, session marks and ownership all take this form,
so there is one apply path, and a follower evaluates nothing. The design asks that the deletion of a leftover range be
checked when it is applied. It is checked in the step that appends it instead, with no catalog change pending. That is
the same condition, because an entry is only ever applied after the entries that preceded it on its primary.

The entry is a flat byte format and not a Protocol Buffers message, so that the primary copies each value once into the
payload and applies its own values without decoding. I did not time a Protocol Buffers version.

## Options

A patch names its predecessor by checksum and consists of copies and literals. A common prefix and suffix is not enough:
`$push` with `$slice` shifts and renumbers every element. So the predecessor is indexed in blocks of 16 bytes.

`waybill bench`, main mix, 256 connections, 3 shards and 2 routers on an otherwise idle 32-core host, all data cached,
commit 13f82dc. CPU is that of the nine shard members. Three alternating runs, in the order in which they ran.

| Documents | Log holds | Operations/s | Shard CPU, µs per operation |
|---|---|---|---|
| 200,000 of 2 KB | whole documents | 118,800, 108,200, 116,800 | 26.4, 29.8, 26.9 |
| | patches | 106,700, 107,000, 105,100 | 31.0, 30.5, 30.4 |
| 8,000 of 50 KB | whole documents | 28,600, 29,100, 30,100 | 255, 241, 228 |
| | patches | 34,900, 35,100, 35,800 | 237, 230, 219 |

At 2 KB, patches cost 13% more CPU in the median: computing one and applying it twice costs more than the bytes it saves.
At 50 KB they give 21% more throughput. The CPU gain there is 5% and inside the range of the runs. I had expected more,
but 80% of the operations are reads that copy the whole document either way.

## Decision

Both, by size: `min_patched_document_bytes`, 16 KiB by default. The threshold lies between the two measured sizes; I did
not measure the crossover. Lower it where the network between members or the log window is the limit.

Not measured: data larger than the cache. There a patch costs each follower a disk read that a whole document does not,
which is a further reason to log small documents whole. Followers prefetch the predecessors of consecutive entries, so
that those reads overlap.
