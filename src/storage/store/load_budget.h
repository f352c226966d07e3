#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/condition.h"
#include "storage/types.h"

namespace waybill::storage {

// Limits the bytes of large values that requests have loaded and still hold. Requests are admitted
// in order, and one that exceeds the budget is admitted alone.
class LoadBudget {
 public:
  struct Releaser {
    void operator()(LoadBudget* budget) const {
      budget->permitted_bytes_ -= byte_count;
      budget->release_time_ = budget->runtime_.get_monotonic_time();
    }

    std::uint64_t byte_count;
  };
  using Permit = std::unique_ptr<LoadBudget, Releaser>;

  LoadBudget(Runtime& runtime, std::uint64_t limit_bytes)
      : runtime_(runtime), limit_bytes_(limit_bytes), queue_(runtime) {}

  Task<Permit> acquire(std::uint64_t byte_count);
  // Returns nullopt unless `byte_count` fits now. It ignores the order of admission.
  std::optional<Permit> try_acquire(std::uint64_t byte_count);
  // Returns the same bytes, which count toward the budget until any thread destroys the result.
  Value track_value(Value value);

 private:
  struct TrackedValue {
    std::weak_ptr<const Value> holder;
    std::uint64_t byte_count = 0;
  };

  std::uint64_t count_used_bytes();

  Runtime& runtime_;
  std::uint64_t limit_bytes_;
  std::uint64_t permitted_bytes_ = 0;
  MonotonicTime release_time_{};
  std::vector<TrackedValue> tracked_values_;
  Mutex queue_;
};

}  // namespace waybill::storage
