# Deltas for long documents

## Problem

An append to a shipment of 300 events (45 KB) should cost at most four times one to 8 events. With 2,500 shipments and 128 MiB of cache it cost the three members 947 µs against 41, on a busy guest.
Write-backs were 43% of that and garbage collection 35%, nearly all of it LZ4. With a cache of 2 GiB, and so no write-back, it cost 157 µs. The log already held only a patch.

## Options

| Question | Option | Assessment |
|---|---|---|
| Where does a delta come from? | Comparing with the stored version | It reads and decompresses that version |
| | Keeping the old version in the memtable | Twice the memory |
| | **The log's patches** | Only their lists of copies are kept and composed. The literals come from the final value. |
| Where is it stored? | A chain of records in value files | A read for each link, and a key would keep several files alive |
| | **One delta after the pointer** | A write-back looks up the old pointer, and composes its delta with the new copies. It reads no value file. |
| How long may it be? | **A sixteenth of the value, and 8 KiB** | Compactions rewrite it. By calculation, 45 KB is cheapest with a new record every 18 appends. |
| Do followers build the new document? | Not building it would save their cache misses and copies | Not built. Every reader of a memtable would have to resolve patches, and a wrong predecessor would be found only by a later read. |

## Crash safety

A delta commits in the same batch as any pointer, so no order of syncs changes. What changes is that a write of a key no longer makes its record garbage:

- A collection drops the copy of each key that a batch changes. A delta on one of its victims would then name a deleted file. So a write gives such keys whole records, and a collection that is
  created during a write with deltas takes no step until that write has ended. Refusing to create it then could have starved it, because write-backs can follow one another without a pause.
- A collection writes the patched value, which ends the delta.
- `DeltaTracker` needs no notice of other mutations. What it knows of a key holds only for one value, by address.
- A chunked value has a marker where the pointer's value would be, so it has no delta.

The model tests of the engine and of the store now draw edits, and the simulator draws small limits. They caught four of five deliberate bugs: each of the two rules for collections, a delta
on a chunked value, and the copies of a replaced value. They missed composing across a replacement, which `DeltaTrackerTest` now covers.

## Results

CPU µs of the three members per append, in batches of 50, on a guest with a load average above 130. Three alternating runs; one with `$slice`. `benchmarks/append.js` has this workload.

| | 8 events | 300 events | Ratio | With `$slice`: 8 | 300 |
|---|---|---|---|---|---|
| Before | 48, 48, 45 | 1,511, 1,339, 1,107 | 25 to 31 | 58 | 1,673 |
| After | 48, 52, 54 | 404, 386, 336 | 6.2 to 8.4 | 64 | 1,208 |

**Both miss the target of 4.** The primary wrote 2 KB per append instead of 34. The deltas alone gave 263 µs against 947 in a quieter period, one run each. The second row also has
[the single compression](compress_once.md), and a `$push` that parses the array once instead of three times, whose own gain is inside the noise.

## What remains

With `$slice`, every element gets a new name, and a change event must hold the whole array, as MongoDB's does. A reader of the log has no predecessor to build that from, so the entry holds it too, and
there is nothing to copy. A patch by elements would take a ninth of the array, more than a delta may.

Without `$slice`, the rest is spread out. The 112 MB of documents exceed the cache, so each member reads and decompresses about every second predecessor, which is a quarter of the time. Checksums
and copies of the document on the loops are an eighth.

## Later measurements

On a quiet guest, commit dcf7ef1b took 45 and 265 µs for 8 and 300 events, and 52 and 744 with `$slice`. Release 0.2.0 took 47 and 749, and 41 and 865. Each is one run.

Compression was 36% of the samples with `$slice`. [Without the dictionary](compress_once.md#long-values), that append took 627 and 631 µs against 790 and 769, in alternating runs on a busy guest. Without `$slice` nothing changed:
247 and 218 against 237 and 214.

The target is out of reach with `$slice` while the log holds the array. The loops and the log threads alone had 40% of the samples, which is six times an append to 8 events. Without `$slice`, no function has more than 6%, and
the read threads have 25%, all for predecessors.

On another quiet guest, commit 2c98954 took 51 and 291 µs, and 51 and 744 with `$slice`, as the mean of two runs. The ratios of 5.7 and 15 **miss** the target. That with `$slice` was 14 before, so these runs do not confirm the gain.
