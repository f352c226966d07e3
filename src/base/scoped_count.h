#pragma once

#include <cstddef>

namespace waybill {

// Adds `amount` to `count` for its own lifetime.
class [[nodiscard]] ScopedCount {
 public:
  explicit ScopedCount(std::size_t& count, std::size_t amount = 1)
      : count_(count), amount_(amount) {
    count_ += amount_;
  }
  ScopedCount(const ScopedCount&) = delete;
  ScopedCount& operator=(const ScopedCount&) = delete;
  ~ScopedCount() { count_ -= amount_; }

 private:
  std::size_t& count_;
  std::size_t amount_;
};

}  // namespace waybill
