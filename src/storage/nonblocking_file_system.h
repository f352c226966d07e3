#pragma once

#include <rocksdb/file_system.h>

#include <memory>

namespace waybill::storage {

// While one lives, the calling thread's table file reads fail with Status::Incomplete unless the
// page cache holds their bytes. That saves the two thread wake-ups of a background read, which
// cost several times as much as the read itself.
class NonblockingReadScope {
 public:
  explicit NonblockingReadScope(bool is_enabled);
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

 private:
  bool was_enabled_;
};

// The host's file system, obeying NonblockingReadScope.
std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system();

}  // namespace waybill::storage
