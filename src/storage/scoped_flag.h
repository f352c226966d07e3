#pragma once

#include <utility>

namespace waybill::storage {

// Sets a flag of the calling thread for its own lifetime. Each `Tag` names one flag. It passes an
// option through RocksDB to the cache and the file system that this directory supplies.
template <typename Tag>
class ScopedFlag {
 public:
  explicit ScopedFlag(bool value) : previous_value_(std::exchange(current_value, value)) {}
  ScopedFlag(const ScopedFlag&) = delete;
  ScopedFlag& operator=(const ScopedFlag&) = delete;
  ~ScopedFlag() { current_value = previous_value_; }

  static bool is_set() { return current_value; }

 private:
  static inline thread_local bool current_value = false;
  bool previous_value_;
};

}  // namespace waybill::storage
