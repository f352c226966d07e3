#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace waybill {

// Owns a file descriptor; -1 is none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(descriptor_);
  }

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  // Leaves the descriptor open.
  void release() { descriptor_ = -1; }

 private:
  int descriptor_;
};

// Returns an Error with the message "<operation> <target>: <description of error_number>".
inline Error make_system_error(std::string_view operation, std::string_view target,
                               int error_number = errno) {
  ErrorCode code = ErrorCode::io_error;
  if (error_number == ENOENT) code = ErrorCode::not_found;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::out_of_disk_space;
  return make_error(code, "{} {}: {}", operation, target,
                    std::generic_category().message(error_number));
}

}  // namespace waybill
