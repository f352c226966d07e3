#pragma once

namespace waybill {

// Controls the allocator's cache of the calling thread, which can hold 20 MiB. The program sets it
// before it starts a thread, if its allocator has such caches. See journal/memory_bound.md.
struct ThreadCacheControl {
  void (*flush_cache)() = [] {};
  void (*disable_cache)() = [] {};
};

inline ThreadCacheControl thread_cache_control;

}  // namespace waybill
