#include "cli/allocator.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <linux/mman.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <condition_variable>
#include <limits>
#include <mutex>
#include <span>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "runtime/real/deferred_call.h"
#include "runtime/real/posix.h"
#include "runtime/real/resource_shortage.h"
#include "runtime/real/thread_cache.h"
#include "runtime/real/thread_priority.h"

// One arena: memory that one thread frees is then reusable by all, and one hook covers the heap.
// The thread caches are large enough for the allocations of one turn of the event loop. Slabs of
// 15 pages hold 15 to 48 documents, not 1 to 16, so fewer of them change state. A request may
// split a freed extent of any size. By default it splits none over 64 times its own, so many small
// blocks that were freed together would stay resident and unused until they decay.
const char* malloc_conf =
    "narenas:1,oversize_threshold:0,slab_sizes:1025-4096:15,lg_extent_max_active_fit:64,"
    "tcache_gc_incr_bytes:4194304,lg_tcache_nslots_mul:4,tcache_nslots_small_max:1024";

namespace waybill::cli {
namespace {

// jemalloc grows its mappings geometrically, so one of this size implies a heap of about 150 MiB.
constexpr std::size_t min_huge_mapping_bytes = 32 * mebibyte;
constexpr std::size_t huge_page_bytes = 2 * mebibyte;
// Memory this close to the used part may be used before its fault ends, so it keeps small pages.
constexpr std::size_t min_prefault_distance_bytes = 2 * huge_page_bytes;
constexpr std::size_t prefault_distance_bytes = 8 * huge_page_bytes;
// Pages are touched in batches of about a twentieth of the heap. The scheduler wakes other threads
// on a CPU until it has been busy for a while, and they then wait for a fault to end.
constexpr std::size_t batches_per_mapping = 4;
constexpr std::size_t max_prefault_batch_bytes = 64 * mebibyte;
constexpr std::chrono::milliseconds collapse_interval{30};
// Much longer than a write-back cycle, whose memory would otherwise be purged and faulted again.
constexpr ssize_t large_heap_decay_ms = 600'000;

// Three of the largest documents may be copied to new pages between two measurements.
constexpr std::uint64_t purge_margin_bytes = 48 * mebibyte;
// Faster than threads fault pages in.
constexpr std::uint64_t max_growth_bytes_per_ms = 12 * mebibyte;

// How much the process could grow, when it was last measured, before freed pages are purged.
std::atomic<std::uint64_t> headroom_bytes = UINT64_MAX;

// Never returns.
void run_purges() {
  ::pthread_setname_np(::pthread_self(), "purge");
  while (true) {
    const std::uint64_t limit_bytes = max_resident_bytes;
    headroom_bytes =
        limit_bytes - std::min(limit_bytes, measure_anonymous_bytes() + purge_margin_bytes);
    if (headroom_bytes == 0) CHECK(mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0) == 0);
    std::this_thread::sleep_for(
        std::chrono::milliseconds((headroom_bytes + purge_margin_bytes) / max_growth_bytes_per_ms));
  }
}

// Touches the huge pages just beyond the used part of the newest mapping. One such fault takes up
// to 10 ms in a virtual machine, which the event loop must not spend, so a heap that grows faster
// gets small pages. See journal/migration_stalls.md.
class Prefaulter {
 public:
  // For the mappings that precede the first huge one.
  void add_small_mapping(char* begin, char* end) {
    const std::lock_guard lock(mutex_);
    if (begin_ == nullptr && small_mapping_count_ < small_mappings_.size())
      small_mappings_[small_mapping_count_++] = {begin, end};
  }

  // Returns true for the first mapping.
  bool set_mapping(char* begin, char* end) {
    const std::lock_guard lock(mutex_);
    end_ = end;
    next_ = target_ = find_first_page(begin);
    return std::exchange(begin_, begin) == nullptr;
  }

  void observe_use(char* used_end) {
    const std::lock_guard lock(mutex_);
    if (std::less()(used_end, begin_) || std::less()(end_, used_end)) return;
    next_ = std::max(next_, find_first_page(used_end));
    if (used_end < target_ && std::size_t(target_ - used_end) >= prefault_distance_bytes) return;
    // Pages that were never used cannot be purged.
    const std::size_t batch_bytes =
        std::min<std::size_t>({std::size_t(end_ - begin_) / batches_per_mapping,
                               max_prefault_batch_bytes, headroom_bytes / 4});
    target_ =
        used_end + std::min<std::size_t>(prefault_distance_bytes + batch_bytes, end_ - used_end);
    if (next_ < target_) target_raised_.notify_one();
  }

  // Never returns.
  void run_loop() {
    ::pthread_setname_np(::pthread_self(), "prefault");
    mark_thread_as_background();
    ssize_t decay_ms = large_heap_decay_ms;
    CHECK(mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof(decay_ms)) == 0);
    // Otherwise the thread that happens to allocate purges.
    bool has_purging_thread = true;
    if (mallctl("background_thread", nullptr, nullptr, &has_purging_thread, sizeof(bool)) != 0) {
      // The thread could not be created, and nothing would purge while the option is set.
      has_purging_thread = false;
      mallctl("background_thread", nullptr, nullptr, &has_purging_thread, sizeof(bool));
    }
    while (true) touch_next_page();
  }

  // The first mappings hold the structures that every request uses. A page is inaccessible while
  // the kernel copies it, so the pages are converted one at a time. Requires set_mapping.
  void collapse_small_mappings() const {
    ::pthread_setname_np(::pthread_self(), "collapse");
    mark_thread_as_background();
    for (const std::span<char> mapping : std::span(small_mappings_).first(small_mapping_count_)) {
      const auto begin = reinterpret_cast<std::uintptr_t>(mapping.data());
      for (char* page = mapping.data() - begin % huge_page_bytes;
           page < std::to_address(mapping.end()); page += huge_page_bytes) {
        // The call makes the whole page resident.
        if (headroom_bytes > 0) ::madvise(page, huge_page_bytes, MADV_COLLAPSE);
        std::this_thread::sleep_for(collapse_interval);
      }
    }
  }

 private:
  // Returns the first huge page that may be prefaulted, or end_.
  char* find_first_page(char* used_end) const {
    const std::size_t padding_bytes = -reinterpret_cast<std::uintptr_t>(used_end) % huge_page_bytes;
    return used_end +
           std::min<std::size_t>(padding_bytes + min_prefault_distance_bytes, end_ - used_end);
  }

  void touch_next_page() {
    std::unique_lock lock(mutex_);
    target_raised_.wait(lock, [this] { return next_ < target_; });
    const std::size_t page_bytes = std::min<std::size_t>(huge_page_bytes, end_ - next_);
    char* page = std::exchange(next_, next_ + page_bytes);
    lock.unlock();
    ::madvise(page, page_bytes, MADV_HUGEPAGE);
    // The kernel clears the parts before and after this byte separately, and can switch threads
    // in between.
    char& byte = page[page_bytes / 2];
    // A write fault that changes nothing, even if the page is in use. jemalloc never unmaps it.
    // Clang would reduce fetch_or(0) to a load.
    char zero = 0;
    std::atomic_ref(byte).compare_exchange_strong(zero, 0, std::memory_order_relaxed);
  }

  std::mutex mutex_;
  std::condition_variable target_raised_;
  char* begin_ = nullptr;
  char* next_ = nullptr;
  char* target_ = nullptr;
  char* end_ = nullptr;
  // jemalloc's hooks must not allocate. Both are constant once begin_ is set.
  std::array<std::span<char>, 32> small_mappings_;
  std::size_t small_mapping_count_ = 0;
};

// jemalloc and the prefault thread use these for the life of the process.
extent_hooks_t* default_hooks = nullptr;
extent_hooks_t huge_page_hooks;
Prefaulter* prefaulter = nullptr;

// Runs again in the event loop's next turn if the system refuses a thread.
void start_threads() {
  static bool has_prefault_thread = false;
  const auto start_detached = [](void (*function)()) {
    std::optional<std::thread> thread = start_thread(function);
    if (thread) thread->detach();
    return thread.has_value();
  };
  if (!has_prefault_thread) has_prefault_thread = start_detached([] { prefaulter->run_loop(); });
  if (!has_prefault_thread || (max_resident_bytes != UINT64_MAX && !start_detached(run_purges))) {
    deferred_call = start_threads;
  } else {
    start_detached([] { prefaulter->collapse_small_mappings(); });
  }
}

void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* zero, bool* commit, unsigned arena) {
  const bool is_huge = size >= min_huge_mapping_bytes && !*commit;
  // commit_extent relies on accessible mappings, which is also why nothing is decommitted.
  *commit = true;
  void* extent = default_hooks->alloc(default_hooks, address, size, alignment, zero, commit, arena);
  if (extent == nullptr) return extent;
  char* begin = static_cast<char*>(extent);
  if (!is_huge) {
    prefaulter->add_small_mapping(begin, begin + size);
    return extent;
  }
  if (prefaulter->set_mapping(begin, begin + size)) {
    deferred_call = start_threads;
  }
  // Makes jemalloc call commit_extent before it first uses each part.
  *commit = false;
  return extent;
}

// Returns false, which means success.
bool commit_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t /*size*/,
                   std::size_t offset, std::size_t length, unsigned /*arena*/) {
  prefaulter->observe_use(static_cast<char*>(address) + offset + length);
  return false;
}

// Returns false, which means success. jemalloc 5.3's own hook initializes the calling thread's
// cache while a lock is held, so a thread that frees a large block before its first allocation
// deadlocks.
bool merge_extents(extent_hooks_t* /*hooks*/, void* /*first_address*/, std::size_t /*first_size*/,
                   void* /*second_address*/, std::size_t /*second_size*/, bool /*is_committed*/,
                   unsigned /*arena*/) {
  return false;
}

// It fails only if the cache is disabled.
void flush_thread_cache() { mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0); }

void disable_thread_cache() {
  bool is_enabled = false;
  CHECK(mallctl("thread.tcache.enabled", nullptr, nullptr, &is_enabled, sizeof(is_enabled)) == 0);
}

}  // namespace

std::uint64_t measure_anonymous_bytes() {
  // Opening the file takes most of the time, and fails at the limit of open files.
  thread_local FileDescriptor file;
  if (!file.is_open()) file = FileDescriptor(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text;
  const char* const end =
      text.data() + std::max<ssize_t>(::pread(file.get(), text.data(), text.size(), 0), 0);
  std::array<std::uint64_t, 3> fields{};
  const char* position = text.data();
  for (std::uint64_t& field : fields)
    position = std::min(std::from_chars(position, end, field).ptr + 1, end);
  const auto [total_pages, resident_pages, file_pages] = fields;
  return (resident_pages - file_pages) * std::uint64_t(::getpagesize());
}

void configure_allocator() {
  // jemalloc 5.3 does not apply malloc_conf's value to this arena. Every free extent of 8 MiB would
  // be purged at once, and each large message would fault all its pages.
  std::size_t oversize_threshold = std::numeric_limits<std::size_t>::max();
  CHECK(mallctl("arena.0.oversize_threshold", nullptr, nullptr, &oversize_threshold,
                sizeof(oversize_threshold)) == 0);
  thread_cache_control = {flush_thread_cache, disable_thread_cache};
  prefaulter = new Prefaulter();
  constexpr const char* name = "arena.0.extent_hooks";
  std::size_t size = sizeof(extent_hooks_t*);
  CHECK(mallctl(name, static_cast<void*>(&default_hooks), &size, nullptr, 0) == 0);
  huge_page_hooks = *default_hooks;
  huge_page_hooks.alloc = allocate_extent;
  huge_page_hooks.commit = commit_extent;
  huge_page_hooks.merge = merge_extents;
  huge_page_hooks.decommit = nullptr;
  extent_hooks_t* hooks = &huge_page_hooks;
  CHECK(mallctl(name, nullptr, nullptr, static_cast<void*>(&hooks), size) == 0);
}

}  // namespace waybill::cli
