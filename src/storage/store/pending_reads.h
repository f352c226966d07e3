#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace waybill::storage {

// The reads by key that are waiting for the disk, and their metrics.
class PendingReads {
 public:
  // Counts as pending while it exists.
  class Read : public ListHook<> {
   public:
    explicit Read(PendingReads& owner)
        : owner_(owner), start_time_(owner.runtime_.get_monotonic_time()) {
      owner_.reads_.push_back(*this);
      owner_.count_.add_value(1);
    }
    ~Read() {
      owner_.count_.add_value(-1);
      owner_.completion_time_ = owner_.runtime_.get_monotonic_time();
      const Duration age = owner_.completion_time_ - start_time_;
      owner_.durations_.record_duration(age);
      owner_.runtime_.get_pacer().record_disk_wait(age);
    }

    Duration get_age() const { return owner_.runtime_.get_monotonic_time() - start_time_; }

   private:
    PendingReads& owner_;
    MonotonicTime start_time_;
  };

  explicit PendingReads(Runtime& runtime)
      : runtime_(runtime),
        count_(runtime.get_metrics().get_gauge("waybill_storage_pending_reads",
                                               "Reads by key that are waiting for the disk.")),
        durations_(runtime.get_metrics().get_histogram(
            "waybill_storage_read_seconds", "Time that reads by key waited for the disk.")) {}

  // How long reads have been pending without any of them ending.
  Duration get_stall() const {
    if (reads_.empty()) return {};
    return std::min(reads_.front().get_age(), runtime_.get_monotonic_time() - completion_time_);
  }
  const Histogram& get_durations() const { return durations_; }

 private:
  Runtime& runtime_;
  IntrusiveList<Read> reads_;
  MonotonicTime completion_time_ = runtime_.get_monotonic_time();
  Gauge& count_;
  Histogram& durations_;
};

}  // namespace waybill::storage
