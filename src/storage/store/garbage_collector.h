#pragma once

#include <functional>
#include <memory>

#include "runtime/task_group.h"
#include "storage/disk/io_budget.h"
#include "storage/store/scrubber.h"
#include "storage/values/options.h"

namespace waybill::storage {

class ValueFileEngine;

// Runs the steps of an engine's garbage collection within the I/O budget, and reports its metrics.
class GarbageCollector {
 public:
  struct Owner {
    std::function<SpacePressure()> get_space_pressure;
    // Asks for a write-back, which commits a collection, at once or within a few seconds.
    std::function<void(bool is_urgent)> request_write_back;
    // Notified after each write-back.
    Condition& memtable_written;
    IoBudget& io_budget;
    Scrubber& scrubber;
  };

  GarbageCollector(Runtime& runtime, Owner owner)
      : runtime_(runtime), owner_(std::move(owner)), tasks_(runtime, WorkClass::maintenance) {}

  // Replaces the previous engine. `engine` may be null.
  void watch_engine(std::shared_ptr<ValueFileEngine> engine);

 private:
  Task<> run_steps(std::shared_ptr<ValueFileEngine> engine);

  Runtime& runtime_;
  Owner owner_;
  TaskGroup tasks_;
};

}  // namespace waybill::storage
