#pragma once

namespace waybill::cli {

// Makes jemalloc back a large heap with transparent huge pages, which saves page faults and TLB
// misses in the caches. A small heap keeps small pages, so an idle node stays small.
// A large heap also gets a thread that faults those pages in before they are used.
// Call before other threads start.
void configure_allocator();

}  // namespace waybill::cli
