#pragma once

#include <cstddef>

namespace waybill::shard {

// Adds one to `count` for its own lifetime.
class [[nodiscard]] ScopedCount {
 public:
  explicit ScopedCount(std::size_t& count) : count_(count) { ++count_; }
  ScopedCount(const ScopedCount&) = delete;
  ScopedCount& operator=(const ScopedCount&) = delete;
  ~ScopedCount() { --count_; }

 private:
  std::size_t& count_;
};

}  // namespace waybill::shard
