#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/task_group.h"
#include "storage/engine.h"
#include "storage/store/miss_limit.h"

namespace waybill::storage {

// Combines the cache misses of one turn of the event loop into one job of the read pool. The
// wake-ups of a job and the device's notification cost twice as much as a look-up. See
// journal/miss_path.md.
class ReadBatcher {
 public:
  // A batch takes no further request once it has this many keys, which are a millisecond of work.
  static constexpr std::size_t full_key_count = 32;

  explicit ReadBatcher(Runtime& runtime) : runtime_(runtime), tasks_(runtime, WorkClass::point) {}

  // As EngineSnapshot::get_many, on `base` or on the one that a later call passes.
  Task<OptionalValues> read_keys(std::shared_ptr<const EngineSnapshot> base,
                                 std::span<const std::string> keys);
  bool admit_miss() { return miss_limit_.admit_miss(runtime_.get_scheduler().get_recent_time()); }

 private:
  struct Batch {
    explicit Batch(Runtime& runtime) : finished(runtime) {}

    std::shared_ptr<const EngineSnapshot> base;
    std::vector<std::string> keys;
    OptionalValues values;
    Condition finished;
  };

  Task<> run_batch(std::shared_ptr<Batch> batch);

  Runtime& runtime_;
  // Accepts further keys. May be null.
  std::shared_ptr<Batch> open_batch_;
  MissLimit miss_limit_;
  TaskGroup tasks_;
};

}  // namespace waybill::storage
