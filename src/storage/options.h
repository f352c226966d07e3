#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/time.h"

namespace waybill::storage {

struct Options {
  // The value cache, the scan cache, the memtables and the engine's caches together. Any
  // value works.
  std::uint64_t cache_bytes = 256 * mebibyte;
  // Of the machine or the container. What `cache_bytes` leaves of it is the page cache's.
  std::uint64_t memory_bytes = UINT64_MAX;
  // The store writes back after applying this much, overwrites included, which bounds replay at
  // restart.
  std::uint64_t max_replay_bytes = 512 * mebibyte;
  // A removed range is written back at most this much later, so that its disk space is freed.
  Duration range_removal_delay = 60s;
  // The maximum of the IoBudget. Zero is unlimited.
  std::uint64_t maintenance_bytes_per_second = 256 * mebibyte;
  // Every file is read and verified once in this time.
  Duration scrub_interval = 24h;
  // A scan that meets this many removed keys in a row leaves the loop thread, and a range tombstone
  // replaces them. At least 1.
  std::uint32_t max_inline_tombstones = 1000;
  // Above this share of page cache misses, uncached keys go straight to the read threads. See
  // ProbePolicy.
  double max_probe_failure_share = 0.5;
  // A larger value is stored in chunks of this size. At least 1.
  std::uint32_t value_chunk_bytes = 512 * kibibyte;
  // A value or a chunk of at least this size is stored in a value file. At least 1.
  std::uint64_t min_file_value_bytes = kibibyte;
  // The first bytes of the keys, beside replication's, that a member reads before it joins its set.
  // Their values stay out of the value files, so that a damaged one does not prevent the start.
  std::string_view startup_key_tags;
  // A write-back stores a value of at least this size as a delta, if its last version in a value
  // file is similar enough.
  std::uint64_t min_delta_value_bytes = 8 * kibibyte;
  // These two are those of ValueFileOptions.
  std::uint32_t min_value_to_delta_ratio = 16;
  std::uint32_t max_value_file_bytes = 64 * mebibyte;
  // Entries per copy-on-write page of a memtable, from 2 to 64.
  std::uint32_t memtable_page_entries = 64;
  // Above 1, a standby batch caches only a key that is written twice in one memtable, and one in
  // this many others, and its table files bypass the page cache. 16 saves followers memory and a
  // few percent of all CPU time, but a successor then starts with cold caches, which lengthens a
  // failover. Raise it where that does not matter. See journal/storage_cache.md.
  std::uint32_t standby_cache_interval = 1;
  // Range removals that cached values are checked against; older values count as misses.
  std::uint32_t tracked_range_removals = 256;
  // The keys and values of one segment of the scan cache, unless one entry is larger.
  std::uint32_t scan_segment_bytes = 256 * kibibyte;
  // A scan adds to the scan cache only after it has read this many entries from the engine.
  std::uint32_t min_cached_scan_entries = 16;

  // The documented bound of a member's memory, without its program.
  std::uint64_t get_max_resident_bytes() const {
    return cache_bytes + cache_bytes / 4 + 32 * mebibyte;
  }
};

}  // namespace waybill::storage
