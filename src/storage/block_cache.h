#pragma once

#include <rocksdb/cache.h>

#include <cstdint>
#include <memory>

namespace waybill::storage {

// While an enabled scope lives, the data blocks that this thread reads are freed after their use
// and do not stay in the block cache. Index and filter blocks stay. ReadOptions::fill_cache cannot
// express this, and block_read_monitor.h needs it to be true.
class TransientBlockScope {
 public:
  explicit TransientBlockScope(bool is_enabled);
  TransientBlockScope(const TransientBlockScope&) = delete;
  TransientBlockScope& operator=(const TransientBlockScope&) = delete;
  ~TransientBlockScope();

 private:
  bool was_enabled_;
};

// Returns an LRU cache that honors TransientBlockScope.
std::shared_ptr<rocksdb::Cache> make_block_cache(std::uint64_t capacity_bytes);

}  // namespace waybill::storage
