#include "cli/allocator.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include "base/bytes.h"
#include "base/check.h"

// One arena: memory that one thread frees is then reusable by all, and one hook covers the heap.
const char* malloc_conf = "narenas:1,oversize_threshold:0";

namespace waybill::cli {
namespace {

// jemalloc grows its mappings geometrically, so one of this size implies a heap of about 150 MiB.
constexpr std::size_t min_huge_mapping_bytes = 32 * mebibyte;

// jemalloc keeps a pointer to the hooks for the life of the process.
extent_hooks_t* default_hooks = nullptr;
extent_hooks_t huge_page_hooks;

void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* zero, bool* commit, unsigned arena) {
  void* extent = default_hooks->alloc(default_hooks, address, size, alignment, zero, commit, arena);
  if (extent != nullptr && size >= min_huge_mapping_bytes) ::madvise(extent, size, MADV_HUGEPAGE);
  return extent;
}

}  // namespace

void configure_allocator() {
  constexpr const char* name = "arena.0.extent_hooks";
  std::size_t size = sizeof(extent_hooks_t*);
  CHECK(mallctl(name, static_cast<void*>(&default_hooks), &size, nullptr, 0) == 0);
  huge_page_hooks = *default_hooks;
  huge_page_hooks.alloc = allocate_extent;
  extent_hooks_t* hooks = &huge_page_hooks;
  CHECK(mallctl(name, nullptr, nullptr, static_cast<void*>(&hooks), size) == 0);
}

}  // namespace waybill::cli
