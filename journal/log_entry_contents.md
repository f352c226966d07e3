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

A patch names its predecessor by checksum and consists of copies and literals.

### A byte-level patch

A common prefix and suffix is not enough: `$push` with `$slice` shifts and renumbers every element. So the first design indexed the
predecessor in blocks of 16 bytes. It is in commit b21c06d.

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

So only documents of 16 KiB or more were patched. Change streams then made that patch redundant. An update's event has the new value
of each changed field, and a reader of the log has no predecessor to compute it from, so the entry had to hold those values beside the
patch. For a scan event that is the whole array of 8 events, 690 bytes.

### A patch of fields

The comparison that describes an update for change streams already visits every field. It now also notes the runs of unchanged
fields. Those are the patch's copies, everything else is its literals, and the change record locates its values in those literals. No index
is built, and no value is logged twice. The format of a patch is unchanged, so earlier logs and archives apply.

What remains is when to patch, because a follower needs the predecessor. The main job ran with 500,000 documents and a range moving every
5 s, on 6 CPUs of a guest whose host was busy. Bytes are those that a primary's sockets sent. Median (range) of three alternating runs,
unless a row has one figure.

At 12,500 operations/s per shard, with all data cached:

| An update of 2 KB is patched | Primary sends, Mbit/s | Primary's log, MB/s | Updates patched | CPU µs per operation |
|---|---|---|---|---|
| Never | 265 (265-271) | 7.0 (6.8-7.3) | 0 | 84 (78-86) |
| **If the primary's active memtable has the key** | 237 (235-242) | 5.1 (4.6-5.7) | 76% | 82 (67-99) |
| Always | 228 | 4.8 | 100% | 84 |

At 5,000 operations/s per shard, with 128 MiB of cache for 340 MB of data, all of it in the page cache:

| An update of 2 KB is patched | Primary sends, Mbit/s | Cache misses per second on a shard's followers | CPU µs per operation |
|---|---|---|---|
| Never | 111 (111-114) | 0 | 218 (213-243) |
| **If the primary's active memtable has the key** | 103 (103-103) | 6 (5-6) | 202 (199-226) |
| Always, two runs | 96, 96 | 235, 256 | 221, 213 |

The main job's CPU time does not change beyond the noise. Batches of 30 updates took 1,950 µs (1,870-2,030) against 2,100 (2,050-2,130) in
four alternating runs, which is 7% less.

## Roofline

Of the 265 Mbit/s, replies to reads take about 172, the two copies of inserts 18, and those of updates 75 (calculated). So no format
of updates gets below 190. A patch that also referred to the shifted elements would have about 150 bytes in place of 750, and give about 210.
It needs a reader of changes that rebuilds each array from earlier entries, or followers that expand entries before they are committed.
I built neither.

## Decision

A patch of fields, if it has at most half of the document's bytes, and the document is in the primary's active memtable or has 16 KiB or more.

- Patching always saves another 4 to 7% of the bytes. But where data exceeds the cache, each miss of the primary becomes a disk read on both followers too.
- The memtable is the window because its size follows `cache_bytes`, which needs no constant. Followers cache what they apply.
- The first version in each memtable is whole. That bounds the chain of patches that a point-in-time restore holds for a hot document.

## Wrong guesses

- **Followers are most of a primary's traffic.** They are a third, so halving an update's entry saves a ninth.
- **A patch costs CPU time.** The 13% of the first design came from its block index and from applying a patch through an ordered map and
  two more coroutines, or so I infer: the second design has none of them and costs nothing measurable.
