#pragma once

#include <cstddef>

#include "base/check.h"
#include "base/result.h"

namespace waybill::router {

// One command's share of a router-wide memory limit, released when the command ends.
class MemoryCharge {
 public:
  MemoryCharge(std::size_t& total_bytes, std::size_t limit_bytes)
      : total_bytes_(total_bytes), limit_bytes_(limit_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() {
    CHECK(bytes_ <= total_bytes_, "charged bytes={} exceed total_bytes={}", bytes_, total_bytes_);
    total_bytes_ -= bytes_;
  }

  // Raises the charge to `bytes`. Fails with overloaded if that would exceed the limit.
  Status raise_charge(std::size_t bytes) {
    if (bytes <= bytes_) return {};
    if (total_bytes_ - bytes_ + bytes > limit_bytes_) {
      return make_error(ErrorCode::overloaded,
                        "running queries would hold more than max_running_query_bytes={}",
                        limit_bytes_);
    }
    total_bytes_ += bytes - bytes_;
    bytes_ = bytes;
    return {};
  }

 private:
  std::size_t& total_bytes_;
  std::size_t limit_bytes_;
  std::size_t bytes_ = 0;
};

}  // namespace waybill::router
