#pragma once

#include <atomic>
#include <cstdint>

namespace waybill::cli {

// Makes jemalloc back a large heap with transparent huge pages, which saves page faults and TLB
// misses in the caches. A small heap keeps small pages, so an idle node stays small.
// A large heap also gets a thread that faults those pages in before they are used.
// Call before other threads start.
void configure_allocator();

// A large heap keeps freed pages for minutes, because faulting them in again is slow. It returns
// them as soon as the process has nearly this much anonymous resident memory. Set it at start-up.
inline std::atomic<std::uint64_t> max_resident_bytes = UINT64_MAX;

std::uint64_t measure_anonymous_bytes();

}  // namespace waybill::cli
