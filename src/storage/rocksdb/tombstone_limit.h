#pragma once

#include <cstddef>
#include <utility>

namespace waybill::storage {

// While one exists, the calling thread's scans end when they have skipped `limit` removed keys in
// a row. That bounds the time of a scan on the loop thread.
class TombstoneLimit {
 public:
  explicit TombstoneLimit(std::size_t limit)
      : limit_(limit), previous_(std::exchange(current_, this)) {}
  TombstoneLimit(const TombstoneLimit&) = delete;
  TombstoneLimit& operator=(const TombstoneLimit&) = delete;
  ~TombstoneLimit() { current_ = previous_; }

  // Zero if there is none.
  static std::size_t get_current_limit() { return current_ != nullptr ? current_->limit_ : 0; }
  // Returns false if the scan must end.
  static bool count_skipped_keys(std::size_t key_count = 1) {
    if (current_ == nullptr) return true;
    current_->skipped_count_ += key_count;
    return !current_->is_reached();
  }

  bool is_reached() const { return skipped_count_ >= limit_; }
  void restart_count() { skipped_count_ = 0; }

 private:
  static inline thread_local TombstoneLimit* current_ = nullptr;

  std::size_t limit_;
  std::size_t skipped_count_ = 0;
  TombstoneLimit* previous_;
};

}  // namespace waybill::storage
