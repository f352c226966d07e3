#include "storage/table_file_system.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "runtime/real/posix.h"
#include "runtime/real/thread_priority.h"
#include "storage/block_read_batch.h"
#include "storage/table_tail.h"

namespace waybill::storage {
namespace {

using rocksdb::IOStatus;

// RWF_DONTCACHE of Linux 6.14: the read leaves no new pages in the page cache.
constexpr int uncached_read_flag = 0x80;
// Two ordinary blocks. A larger one holds a large value, which takes milliseconds to verify and to
// decompress, even from the page cache.
constexpr std::size_t max_nonblocking_read_bytes = 32 * kibibyte;

IOStatus make_would_block_status() {
  return rocksdb::status_to_io_status(rocksdb::Status::Incomplete());
}

void wait_for_compaction_budget(const TablePolicy& policy, std::uint64_t byte_count) {
  const double weight = policy.compaction_weight;
  if (weight > 0)
    policy.limiter->wait_for_bytes(IoConsumer::compaction,
                                   std::uint64_t(double(byte_count) * weight));
}

bool is_table_path(std::string_view path) {
  return path.ends_with(".sst") || path.ends_with(batch_file_name);
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(FileDescriptor file, std::string path, const TablePolicy& policy)
      : file_(std::make_shared<ReadableFile>(std::move(file))),
        path_(std::move(path)),
        policy_(policy) {
    // RocksDB gives no such hint for a file that it is ingesting. The kernel's readahead would then
    // mark a page, and each read of a marked page starts the next 8 MiB, even on the loop thread.
    posix_fadvise(file_->get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  }

  IOStatus Read(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& options,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    if (NonblockingReadScope::is_set()) {
      if (!read_without_blocking(offset, size, buffer)) return make_would_block_status();
      *result = {buffer, size};
      return IOStatus::OK();
    }
    bool is_direct = DirectReadScope::is_set();
    int flags = 0;
    // Only compactions have a priority. Their input files are deleted next.
    if (options.rate_limiter_priority != rocksdb::Env::IO_TOTAL) {
      mark_thread_as_background();
      flags = uncached_read_flag;
      is_direct = policy_.bypasses_page_cache;
      if (!has_room_for_compaction()) return IOStatus::NoSpace("no room for a compaction");
      // It writes about as much as it reads.
      wait_for_compaction_budget(policy_, 2 * size);
    } else if (PacedReadScope::is_set()) {
      policy_.limiter->wait_for_bytes(IoConsumer::scrub, size);
    }
    std::size_t total =
        is_direct && size >= burst_bytes / 2 ? read_direct(offset, size, buffer) : 0;
    while (total < size) {
      const iovec rest{buffer + total, size - total};
      const ssize_t count =
          preadv2(file_->get_descriptor(), &rest, 1, off_t(offset + total), flags);
      if (count == 0) break;
      if (count < 0 && errno == EOPNOTSUPP && flags != 0) {
        flags = 0;
      } else if (count < 0 && errno != EINTR) {
        return IOStatus::IOError(make_system_error("read", path_).message);
      }
      if (count > 0) total += count;
    }
    *result = {buffer, total};
    return IOStatus::OK();
  }

  IOStatus Prefetch(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*context*/) override {
    if (!NonblockingReadScope::is_set()) readahead(file_->get_descriptor(), off_t(offset), size);
    return IOStatus::OK();
  }

 private:
  bool read_without_blocking(std::uint64_t offset, std::size_t size, char* buffer) const {
    if (size > max_nonblocking_read_bytes) return false;
    BlockReadBatch* const batch = BlockReadBatch::find_current();
    if (batch != nullptr) {
      const std::optional<std::string_view> block = batch->find_block(*file_, offset, size);
      if (block) return block->copy(buffer, size) == size;
    }
    // The blocking read reports real errors, and serves file systems without RWF_NOWAIT.
    const iovec target{buffer, size};
    if (!DirectLookupScope::is_set() &&
        preadv2(file_->get_descriptor(), &target, 1, off_t(offset), RWF_NOWAIT) == ssize_t(size)) {
      return true;
    }
    if (batch != nullptr) batch->add_block(file_, offset, size);
    return false;
  }

  bool has_room_for_compaction() const {
    if (policy_.is_reclaiming) return true;
    struct statvfs disk{};
    return fstatvfs(file_->get_descriptor(), &disk) != 0 ||
           disk.f_bavail * disk.f_frsize >= min_free_bytes;
  }

  // Returns the number of bytes read: zero if the arguments are not aligned, or on any error.
  std::size_t read_direct(std::uint64_t offset, std::size_t size, char* buffer) const {
    const ssize_t count = pread(file_->get_direct_descriptor(), buffer, size, off_t(offset));
    return std::size_t(std::max<ssize_t>(count, 0));
  }

  std::shared_ptr<const ReadableFile> file_;
  std::string path_;
  const TablePolicy& policy_;
};

// A failed append cannot be repeated, so the ballast makes room before each one.
class BallastedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  BallastedFile(std::unique_ptr<rocksdb::FSWritableFile> file, Ballast& ballast,
                Ballast::Priority priority)
      : FSWritableFileOwnerWrapper(std::move(file)), ballast_(ballast), priority_(priority) {}

  using FSWritableFileOwnerWrapper::Append;
  using FSWritableFileOwnerWrapper::PositionedAppend;

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* context) override {
    const auto lock = ballast_.prepare_write(bytes.size(), priority_);
    return FSWritableFileOwnerWrapper::Append(bytes, options, context);
  }
  IOStatus PositionedAppend(const rocksdb::Slice& bytes, std::uint64_t offset,
                            const rocksdb::IOOptions& options,
                            rocksdb::IODebugContext* context) override {
    const auto lock = ballast_.prepare_write(bytes.size(), priority_);
    return FSWritableFileOwnerWrapper::PositionedAppend(bytes, offset, options, context);
  }

 private:
  Ballast& ballast_;
  Ballast::Priority priority_;
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit TableFileSystem(TablePolicy& policy) : FileSystemWrapper(Default()), policy_(policy) {}

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* /*context*/) override {
    if (NonblockingReadScope::is_set()) return make_would_block_status();
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) {
      const Error error = make_system_error("open", path);
      return error.code == ErrorCode::not_found ? IOStatus::PathNotFound(error.message)
                                                : IOStatus::IOError(error.message);
    }
    const int file_descriptor = file.get();
    auto table = std::make_unique<TableFile>(std::move(file), path, policy_);
    if (is_table_path(path)) {
      const Status verified = verify_table_tail(file_descriptor, path);
      if (!verified.ok()) return IOStatus::Corruption(verified.error().message);
    }
    *result = std::move(table);
    return IOStatus::OK();
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           rocksdb::IODebugContext* context) override {
    IOStatus status = create_file(path, options, result, context);
    if (status.ok() && policy_.ballast) {
      *result = std::make_unique<BallastedFile>(
          std::move(*result), *policy_.ballast,
          is_table_path(path) ? Ballast::Priority::table_file : Ballast::Priority::availability);
    }
    return status;
  }

  // A gradual deletion renames the file, reopens it for each truncation, and unlinks it.
  IOStatus RenameFile(const std::string& path, const std::string& new_path,
                      const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    return run_unless_stopped(
        [&] { return target()->RenameFile(path, new_path, options, context); });
  }
  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* result,
                              rocksdb::IODebugContext* context) override {
    // An ingestion reopens its file too, and requests may wait for that.
    if (path.ends_with(".trash")) {
      wait_for_compaction_budget(policy_, deletion_step_bytes / deletion_cost_divisor);
    }
    return run_unless_stopped(
        [&] { return target()->ReopenWritableFile(path, options, result, context); });
  }
  IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    return run_unless_stopped([&] { return target()->DeleteFile(path, options, context); });
  }

 private:
  IOStatus create_file(const std::string& path, const rocksdb::FileOptions& options,
                       std::unique_ptr<rocksdb::FSWritableFile>* result,
                       rocksdb::IODebugContext* context) {
    if (policy_.bypasses_page_cache && is_table_path(path)) {
      rocksdb::FileOptions direct_options = options;
      direct_options.use_direct_writes = true;
      // This fails on a file system without direct I/O. Any other error recurs below.
      if (target()->NewWritableFile(path, direct_options, result, context).ok())
        return IOStatus::OK();
    }
    return target()->NewWritableFile(path, options, result, context);
  }

  template <typename Function>
  IOStatus run_unless_stopped(Function function) {
    const std::scoped_lock lock(policy_.deletion_mutex);
    if (policy_.is_deletion_stopped) return IOStatus::IOError("the engine is stopped");
    IOStatus status = function();
    if (policy_.ballast) policy_.ballast->restore_released_bytes();
    return status;
  }

  TablePolicy& policy_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_table_file_system(TablePolicy& policy) {
  return std::make_shared<TableFileSystem>(policy);
}

}  // namespace waybill::storage
