#include "storage/rocksdb/table_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <utility>

#include "runtime/real/resource_shortage.h"
#include "runtime/real/thread_priority.h"
#include "storage/rocksdb/block_read_batch.h"
#include "storage/rocksdb/rocksdb_status.h"
#include "storage/rocksdb/table_tail.h"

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
  TableFile(FileDescriptor file, std::string path, std::uint64_t file_bytes, FileExtents extents,
            const TablePolicy& policy)
      : file_(std::make_shared<PosixFile>(std::move(file), path)),
        path_(std::move(path)),
        file_bytes_(file_bytes),
        extents_(std::move(extents)),
        policy_(policy) {
    // RocksDB gives no such hint for a file that it is ingesting. The kernel's readahead would then
    // mark a page, and each read of a marked page starts the next 8 MiB, even on the loop thread.
    posix_fadvise(file_->get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  }

  IOStatus Read(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& options,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    *result = {};
    if (const std::optional<std::string_view> bytes = extents_.find_bytes(offset, size)) {
      *result = {buffer, bytes->copy(buffer, size)};
      return IOStatus::OK();
    }
    if (NonblockingReadScope::is_set()) {
      if (!read_without_blocking(offset, size, buffer)) return make_would_block_status();
      *result = {buffer, size};
      return IOStatus::OK();
    }
    bool is_direct = DirectReadScope::is_set();
    int flags = 0;
    std::optional<ReadStallTimer::Read> pending;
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
    } else {
      pending.emplace(policy_.read_stall_timer);
    }
    std::size_t total =
        is_direct && size >= burst_bytes / 2 ? read_direct(offset, size, buffer) : 0;
    while (total < size) {
      const iovec rest{buffer + total, size - total};
      const ssize_t count =
          preadv2(file_->get_descriptor(), &rest, 1, off_t(offset + total), flags);
      if (count == 0 && offset + total >= file_bytes_) break;
      if (count == 0) return IOStatus::Corruption(path_ + " is damaged: it is truncated");
      if (count < 0 && errno == EOPNOTSUPP && flags != 0) {
        flags = 0;
      } else if (count < 0 && errno != EINTR) {
        return make_read_status("read", path_, errno);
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
    if (!DirectLookupScope::is_set() && file_->read_from_cache(offset, {buffer, size})) return true;
    if (batch != nullptr) batch->add_block(file_, offset, size);
    return false;
  }

  bool has_room_for_compaction() const {
    if (policy_.is_reclaiming || policy_.fits_in_ballast) return true;
    struct statvfs disk{};
    return fstatvfs(file_->get_descriptor(), &disk) != 0 ||
           disk.f_bavail * disk.f_frsize >= min_free_bytes;
  }

  // Returns the number of bytes read: zero if the arguments are not aligned, or on any error.
  std::size_t read_direct(std::uint64_t offset, std::size_t size, char* buffer) const {
    const ssize_t count = pread(file_->get_direct_descriptor(), buffer, size, off_t(offset));
    return std::size_t(std::max<ssize_t>(count, 0));
  }

  std::shared_ptr<PosixFile> file_;
  std::string path_;
  std::uint64_t file_bytes_;
  FileExtents extents_;
  const TablePolicy& policy_;
};

// Calls `write`, which must be idempotent, until it finds space or the ballast can release no more.
// Without a `byte_count`, it creates a directory entry.
template <typename Function>
IOStatus run_with_ballast(const TablePolicy& policy, std::string_view path,
                          std::optional<std::uint64_t> byte_count, Function write) {
  if (!policy.ballast) return write();
  const auto priority =
      is_table_path(path) ? Ballast::Priority::table_file : Ballast::Priority::availability;
  IOStatus status;
  const auto attempt_write = [&] {
    status = write();
    return convert_status(status);
  };
  std::ignore = byte_count ? policy.ballast->run_write(*byte_count, priority, attempt_write)
                           : policy.ballast->run_creation(priority, attempt_write);
  return status;
}

// Appends at explicit offsets, so that an append that found no space can be repeated.
class BallastedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  BallastedFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::string path,
                const TablePolicy& policy)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)), policy_(policy) {}

  using FSWritableFileOwnerWrapper::Append;
  using FSWritableFileOwnerWrapper::PositionedAppend;

  IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* context) override {
    return PositionedAppend(bytes, GetFileSize(options, context), options, context);
  }
  IOStatus PositionedAppend(const rocksdb::Slice& bytes, std::uint64_t offset,
                            const rocksdb::IOOptions& options,
                            rocksdb::IODebugContext* context) override {
    return run_with_ballast(policy_, path_, bytes.size(), [&] {
      return target()->PositionedAppend(bytes, offset, options, context);
    });
  }

 private:
  std::string path_;
  const TablePolicy& policy_;
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit TableFileSystem(TablePolicy& policy) : FileSystemWrapper(Default()), policy_(policy) {}

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* /*context*/) override {
    if (NonblockingReadScope::is_set()) return make_would_block_status();
    FileDescriptor file = open_descriptor(path, O_RDONLY);
    if (!file.is_open()) return make_read_status("open", path, errno);
    struct stat attributes{};
    if (fstat(file.get(), &attributes) != 0) return make_read_status("stat", path, errno);
    FileExtents extents = path.ends_with(batch_file_name) ? policy_.batch_extents : FileExtents();
    if (is_table_path(path)) {
      IOStatus verified = verify_table_tail(file.get(), path, attributes.st_size, extents);
      if (!verified.ok()) return verified;
    }
    *result = std::make_unique<TableFile>(std::move(file), path, attributes.st_size,
                                          std::move(extents), policy_);
    return IOStatus::OK();
  }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result,
                             rocksdb::IODebugContext* context) override {
    return run_with_descriptor(
        [&] { return target()->NewSequentialFile(path, options, result, context); });
  }
  IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* result,
                        rocksdb::IODebugContext* context) override {
    return run_with_descriptor(
        [&] { return target()->NewDirectory(path, options, result, context); });
  }
  IOStatus GetChildren(const std::string& path, const rocksdb::IOOptions& options,
                       std::vector<std::string>* result,
                       rocksdb::IODebugContext* context) override {
    return run_with_descriptor(
        [&] { return target()->GetChildren(path, options, result, context); });
  }
  IOStatus LockFile(const std::string& path, const rocksdb::IOOptions& options,
                    rocksdb::FileLock** result, rocksdb::IODebugContext* context) override {
    return run_with_descriptor([&] { return target()->LockFile(path, options, result, context); });
  }

  // RocksDB's own takes some errors for a missing file, and aborts on others.
  IOStatus FileExists(const std::string& path, const rocksdb::IOOptions& /*options*/,
                      rocksdb::IODebugContext* /*context*/) override {
    // No write-ahead log is ever archived, and a checkpoint aborts if this look-up fails.
    if (path.ends_with("/archive")) return IOStatus::NotFound();
    if (access(path.c_str(), F_OK) == 0) return IOStatus::OK();
    if (errno == ENOENT) return IOStatus::NotFound();
    // RocksDB asserts this code. convert_status finds the errno in the message.
    return IOStatus::IOError(make_system_error("look up", path).message);
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           rocksdb::IODebugContext* context) override {
    IOStatus status = run_with_descriptor([&] {
      return create_entry(path, [&] { return create_file(path, options, result, context); });
    });
    if (status.ok()) *result = std::make_unique<BallastedFile>(std::move(*result), path, policy_);
    return status;
  }

  IOStatus LinkFile(const std::string& path, const std::string& new_path,
                    const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return create_entry(new_path,
                        [&] { return target()->LinkFile(path, new_path, options, context); });
  }

  // A gradual deletion renames the file, reopens it for each truncation, and unlinks it.
  IOStatus RenameFile(const std::string& path, const std::string& new_path,
                      const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    return run_unless_stopped([&] {
      return create_entry(new_path,
                          [&] { return target()->RenameFile(path, new_path, options, context); });
    });
  }
  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* result,
                              rocksdb::IODebugContext* context) override {
    // An ingestion reopens its file too, and requests may wait for that.
    if (path.ends_with(".trash")) {
      wait_for_compaction_budget(policy_, deletion_step_bytes / deletion_cost_divisor);
    }
    return run_with_descriptor([&] {
      return run_unless_stopped(
          [&] { return target()->ReopenWritableFile(path, options, result, context); });
    });
  }
  IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    return run_unless_stopped([&] {
      return may_be_current_manifest(path) ? IOStatus::IOError("CURRENT may name " + path)
                                           : target()->DeleteFile(path, options, context);
    });
  }

 private:
  // After RocksDB 7.8 has failed to switch to a new MANIFEST, it takes the old one for obsolete.
  bool may_be_current_manifest(const std::filesystem::path& path) {
    const std::string name = path.filename();
    if (!name.starts_with("MANIFEST-")) return false;
    std::string content;
    const IOStatus status =
        rocksdb::ReadFileToString(target(), path.parent_path() / current_file_name, &content);
    return status.ok() ? content == name + "\n" : !status.IsPathNotFound();
  }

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
  IOStatus create_entry(const std::string& path, Function create) {
    return run_with_ballast(policy_, path, std::nullopt, create);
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
