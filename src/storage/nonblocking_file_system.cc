#include "storage/nonblocking_file_system.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <utility>

#include "runtime/real/posix.h"

namespace waybill::storage {
namespace {

using rocksdb::IOStatus;

thread_local bool is_nonblocking = false;

IOStatus make_would_block_status() {
  return rocksdb::status_to_io_status(rocksdb::Status::Incomplete());
}

class NonblockingFile final : public rocksdb::FSRandomAccessFile {
 public:
  NonblockingFile(FileDescriptor file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  IOStatus Read(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    std::size_t total = 0;
    while (total < size) {
      const iovec rest{buffer + total, size - total};
      const ssize_t count =
          preadv2(file_.get(), &rest, 1, off_t(offset + total), is_nonblocking ? RWF_NOWAIT : 0);
      // This includes file systems without RWF_NOWAIT; the blocking read reports real errors.
      if (count <= 0 && is_nonblocking) return make_would_block_status();
      if (count == 0) break;
      if (count < 0 && errno != EINTR) {
        return IOStatus::IOError(make_system_error("read", path_).message);
      }
      if (count > 0) total += count;
    }
    *result = {buffer, total};
    return IOStatus::OK();
  }

  IOStatus Prefetch(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*context*/) override {
    if (!is_nonblocking) readahead(file_.get(), off_t(offset), size);
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(file_.get(), 0, 0, pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  FileDescriptor file_;
  std::string path_;
};

class NonblockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NonblockingFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "NonblockingFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* /*context*/) override {
    if (is_nonblocking) return make_would_block_status();
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) {
      const Error error = make_system_error("open", path);
      return error.code == ErrorCode::not_found ? IOStatus::PathNotFound(error.message)
                                                : IOStatus::IOError(error.message);
    }
    *result = std::make_unique<NonblockingFile>(std::move(file), path);
    return IOStatus::OK();
  }
};

}  // namespace

NonblockingReadScope::NonblockingReadScope(bool is_enabled)
    : was_enabled_(std::exchange(is_nonblocking, is_enabled)) {}

NonblockingReadScope::~NonblockingReadScope() { is_nonblocking = was_enabled_; }

std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system() {
  return std::make_shared<NonblockingFileSystem>();
}

}  // namespace waybill::storage
