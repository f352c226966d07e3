# Scans, batches and large documents

## Problem

Five of the wide workloads missed 20 times MongoDB's speed: range scans (7.4x), batched inserts (8.5x), 50 KB documents (13x),
batched deletes (15.5x) and batched updates (19.4x). Each moves 50 to 200 KB per request, so I expected copies to be the cost.

All figures are from plain release builds, with 3 shards and 2 routers on 4 cores and the generator on a fifth, on a host that
others kept busy. Equal binaries differ by up to 20% between runs there, which hides any single change. So each change is
given as its functions' share of all server CPU time in `perf`, one run each.

## Passes over each byte in user space

| Path | Before | After |
|---|---|---|
| Read by key, shard | Copy to the reply, zero the output, serialize | None from 8 KiB, otherwise one copy |
| Scan, shard | Gather, zero the output, serialize | Gather |
| Any reply, router | Append a partial frame and regrow it, parse, zero the reply, copy | Keep the first part of a partial frame, parse, copy |
| Insert, primary | Parse, copy to the value, payload, log buffer; for each follower: record, zero, serialize | Parse, payload, log buffer |

## Each change by itself

| Change | Workload and functions | Before | After |
|---|---|---|---|
| `rpc::SharedReply` and `Stream::write_shared`: large fields go to `sendmsg` from their own memory | 50 KB documents, the primary's `memmove` and `memset` | 4.8% | 1.5% |
| | The kernel's copy on the primary, which now does the cold read | 1.9% | 3.5% |
| | Range scans, the primary's `memmove` and `memset` | 10.9% | 8.0% |
| `Stream::reserve_input`, and a builder that does not zero what it overwrites | Range scans, the router's `memmove` and `memset` | 5.6% | 3.6% |
| | The router's cursor, which now takes the first cache misses | 0.5% | 1.2% |
| The write buffer's cursor prefetches 16 records at a time | Range scans, the cursor | 8.3% | 4.0% |
| The value cache's slots are prefetched, also before a primary applies a batch; followers do not load values that they only replace | Batched updates, `find_entry` and `run_prefetches` | 7.5% | 3.6% |
| That prefetch repeats for every 64 mutations of a batch | 1,000 inserts of 200 B, the store's functions, two runs | 28.0%, 27.8% | 26.2%, 24.6% |
| A scan that only copies reads the clock once in 16 entries | Range scans, the clock | 1.2% | 0.4% |
| Pull replies share payloads, partial sends keep shared strings, inserts move their document (with the first two changes) | One insert of 15 MB, the primary's loop, ms | 117, 130, 526 | 82, 82, 72 |
| Unique checks read memory without suspending, and the overlay orders its mutations on demand | 30 inserts of 200 B under another shard key, µs (724 under `_id`) | 1,694 | 1,233 |
| | 1,000 such inserts, ms (18 under `_id`) | 99.5 | 37.3 |

Together, with other changes of the same hours (a boxed `Error`, lower priorities for background threads), in three alternating
runs of `benchmarks/compare.js --documents 50000 --ranges 48 --warmup 1 --duration 4 --move-interval-ms 2000`:

| Workload | Before, CPU µs per request | After |
|---|---|---|
| Range scans | 527 (521-535) | 415 (396-428) |
| Batched inserts | 2,160 (1,770-2,430) | 1,770 (1,610-1,830) |
| 50 KB documents | 162 (133-212) | 125 (112-145) |
| Batched deletes | 1,060 (991-2,090) | 999 (925-1,070) |
| Batched updates | 1,290 (1,030-1,310) | 1,130 (934-1,370) |

The optimized binary on 12 cores then reached 9.2 times MongoDB's speed in range scans, 15.8 with 50 KB documents, 24.5 in batched
deletes and 24.2 in batched updates. Batched inserts reached 7.4, below the 8.5 of the problem statement: that figure was taken with
followers that did not cache inserts. On 4 cores the plain build's ratios were lower, except in inserts: 6.3, 12.7, 16.9, 19.5 and 7.9.
The main job took a median of 59.6 µs against 61.1 before, in six alternating runs.

## Wrong guesses

- **Copies dominate.** In batched inserts no copy takes more than 0.9%, and all of them together about 6%. A copy of bytes that
  are in the CPU's cache is nearly free; removing the first copy only moves its cache misses to the next one.
- **A prefetch is asynchronous.** 75% of the cursor's time was on two prefetch instructions, about 200 ns each. The likely cause
  is that a prefetch which misses the TLB cannot retire before its page walk, which is two-dimensional in a virtual machine.
  Issuing the prefetches in groups halved the time.
- **The cache's slots were prefetched.** g++ had removed Abseil's `prefetch` as a pure function, just as it once removed ours
  (see [scan_cache.md](scan_cache.md)). `objdump` showed no such instruction.
- **`Overlay::Watch` made inserts under another shard key slow.** It was quadratic, but it was one of three causes. Each check
  of the `_id` index also suspended the step, which ended the log entry, rewrote the session's mark and pinned every key of the
  batch again. What remains is the index entry itself and one seek for each document.

## Tried or estimated, and not kept

| Option | Result |
|---|---|
| Reno in place of this host's BBR, to avoid pacing timers | Range scans 698 and 541 µs against 528 and 540: no gain |
| Huge pages for every heap | One run, within the noise. Idle nodes would exceed their 20 MB. |
| jemalloc's thread cache up to 256 KiB | The allocator fell from 3.8% to 1.5% of range scans, and from 4.2% to 2.3% of 50 KB documents. Each thread could then hold 28 MB. |
| Patches for batched updates (`min_patched_document_bytes=1024`) | 1,059 against 1,162 µs in one run each. Followers would read every cold predecessor from disk. |
| Followers do not cache batched inserts | Not built. Imports are read later, and cold followers made failovers take seconds. |
| The router forwards a batch from its receive buffer | Not built. The router's remaining copies are 6% of a range scan, and the shard would have to number the elements of the client's array. |
| The router forwards with `splice` | Not built. It could save about 13%, and not under TLS. |

## Roofline

**Range scans.** Twenty times MongoDB is 125 µs on the guest where Waybill took 339, and a bare proxy took 128 to 190 µs for the
same bytes ([scan_cache.md](scan_cache.md)). The kernel is now 52% of the profile: 11% wake-ups, 9% copies, the rest pages and
TCP. Reading the documents from memory is 12%, and the router's copies 6%. The rest is flat, with no function above 1%.

**Batched inserts.** Twenty times MongoDB is 825 µs. Three members each keep 30 documents, which is about 270 KB of new memory
per request until the caches are full. Faulting it in took 260 to 580 µs, depending on whether the host had to fault too. The log
threads took 290 to 370 µs, and write-backs 290 to 340. Those three alone exceed the goal on this host. A document of 2,048 bytes
takes 2,560, the allocator's next size class; a value allocator with finer classes would save a sixth of the faults.

## Against measured floors

The goals became 20 times MongoDB or 1.3 times a measured floor, and 30 times MongoDB for ordered and mixed batches. All nine workloads
**missed** them; [the table](measurements_before_0_2_0.md#batches-scans-and-large-documents) is of a plain build of commit 2cb66df. The three
alternating runs on the final commit did not take place, because the virtual machine was gone by then.

The table's runs are the fastest of that build. The guest became slower, so the comparisons below ran two clusters at once on the same CPUs.
The run of batched inserts also shared its CPUs with `perf report`.

| Workload | Waybill in the table, µs | Its later runs alone on 6 cores | One on 4 cores | Floor in the table | Floor 30 minutes later |
|---|---|---|---|---|---|
| Batched inserts | 3,217 | | 3,680 | 691 | 1,261 |
| Range scans | 427 | 569, 553, 439 | 617 | 133 | 245 |
| 50 KB documents | 145 | 152, 168, 170, 198 | 217 | 45 | 96 |
| Ordered updates | 2,449 | 5,581, 5,432, 7,397, 5,637 | 6,641 | 844 | 1,599 |
| Ordered updates, increasing key | 1,212 | | 2,820 | | |
| Mixed batches | 201 | 264, 264, 283 | 292 | 74 | 152 |

### Profiles and roofline

| Workload | Shares of the servers' CPU time | The goal allows, µs |
|---|---|---|
| Batched inserts | Page faults of the growing heaps about 30%, write-backs 11%, `pwrite` 8% | 1,250 |
| Range scans | Kernel 61%, with sends at 40%; `memmove` 12% | 172 |
| 50 KB documents | Kernel 65%, with sends at 24% and page faults at 17% | 63 |
| Ordered updates | Kernel 53%, with context switches and wake-ups at about 30% | 1,940 |
| Mixed batches | Waybill's loops in user space about 60%; `memmove` 5% and `Memtable::find_page` 3% lead | 83 |
| Mixed batches, increasing key | Compactions about 27%, over half of that in LZ4 | 88 |

In range scans and with 50 KB documents, the kernel's time alone exceeds the goal. For mixed batches the goal is 1.13 times a floor that
parses, indexes and checksums nothing. Ordered updates are the closest.

### Designs, none kept

| Design | CPU per request against the unchanged build, three pairs | Why it was dropped |
|---|---|---|
| An idle connection sends a frame of up to four fragments in one system call, and a client's last two steps are one | Range scans -6%, -4%, -2%; 50 KB documents +2%, -2%, -6% | A point request could wait behind four fragments instead of one. |
| `group_commit_interval_ms=5` | Ordered updates -15%, -10%, -12%; with an increasing key -1%, -7%, -11%; mixed batches -13%, -4%, +11% | Ordered updates lost 12 to 24% of their throughput. |
| `Memtable::put` reuses the page index that the prefetch found, and a shard frees a request's statements before it waits for the commit | Mixed batches +6%, +2%, -7%; under another key +16%, -3%, -13%; ordered updates with an increasing key -8%, 0%, -3% | By `perf`, the first saved nothing and the second 0.5% of the samples. |
| The optimized build also trains on batches and scans | Main job +1%, -4%, 0%; range scans +10%, +6%, -2%; ordered updates with an increasing key -3%, -5%, -4%; mixed batches +1%, -5%, +8%; under another key +25%, +61%, -3% | No gain overall. I did not explain the two outliers. |

I expected the second search of the memtable to be half of `find_page`. Removing it left the sum of the search functions at 2.6% of the
samples, probably because the first search takes the cache misses.
