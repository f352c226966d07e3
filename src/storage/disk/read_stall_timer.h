#pragma once

#include <atomic>
#include <chrono>

#include "base/time.h"

namespace waybill::storage {

// Tells a hung disk from the blocking reads of any number of threads.
class ReadStallTimer {
 public:
  // Counts as pending while it exists.
  class Read {
   public:
    explicit Read(ReadStallTimer& timer) : timer_(timer) {
      // The time precedes the count, so that get_stall never pairs the count with an old time.
      if (timer_.pending_count_ == 0) timer_.progress_time_ = Clock::now();
      ++timer_.pending_count_;
    }
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read() {
      timer_.progress_time_ = Clock::now();
      --timer_.pending_count_;
    }

   private:
    ReadStallTimer& timer_;
  };

  // How long reads have been pending without any of them ending.
  Duration get_stall() const {
    const Clock::time_point now = Clock::now();
    return pending_count_ == 0 ? Duration::zero() : now - progress_time_.load();
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<int> pending_count_ = 0;
  std::atomic<Clock::time_point> progress_time_;
};

}  // namespace waybill::storage
