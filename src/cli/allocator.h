#pragma once

namespace waybill::cli {

// Makes jemalloc back a large heap with transparent huge pages, which saves page faults and TLB
// misses in the caches. A small heap keeps small pages, so an idle node stays small.
// Call before other threads start.
void configure_allocator();

}  // namespace waybill::cli
