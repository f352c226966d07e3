#include "router/read/spill_directory.h"

#include "base/bytes.h"

namespace waybill::router {
namespace {

// A file reserves its space in steps of this size.
constexpr std::uint64_t reservation_bytes = mebibyte;

}  // namespace

class SpillDirectory::TemporaryFile final : public query::SpillFile {
 public:
  TemporaryFile(std::shared_ptr<SpillDirectory> directory, std::unique_ptr<File> file)
      : directory_(std::move(directory)), file_(std::move(file)) {}
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() override {
    file_.reset();
    directory_->used_bytes_ -= reserved_bytes_;
  }

  Status append_bytes(std::string_view bytes) override {
    if (size_ + bytes.size() > reserved_bytes_) {
      const std::uint64_t byte_count = std::max(reservation_bytes, bytes.size());
      RETURN_IF_ERROR(directory_->reserve_bytes(byte_count));
      reserved_bytes_ += byte_count;
    }
    const Status status = file_->write_at(std::exchange(size_, size_ + bytes.size()), bytes);
    return status.ok() ? status : directory_->describe_failure(status.error());
  }

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    Result<std::string> bytes = file_->read_at(offset, size);
    if (bytes.ok() && bytes->size() < size)
      bytes = make_error(ErrorCode::io_error, "the file ends before offset={}", offset + size);
    return bytes.ok() ? std::move(bytes) : directory_->describe_failure(bytes.error());
  }

 private:
  std::shared_ptr<SpillDirectory> directory_;
  std::unique_ptr<File> file_;
  std::uint64_t size_ = 0;
  std::uint64_t reserved_bytes_ = 0;
};

Result<std::unique_ptr<query::SpillFile>> SpillDirectory::create_file() {
  const std::string path = fmt::format("{}/waybill-spill-{:016x}", path_,
                                       compute_checksum(std::to_string(++file_count_), name_seed_));
  Result<std::unique_ptr<File>> file = file_system_.open_file(path, OpenMode::read_write);
  const Status status = file.ok() ? file_system_.remove_path(path) : Status(file.error());
  if (!status.ok()) return describe_failure(status.error());
  return std::make_unique<TemporaryFile>(shared_from_this(), *std::move(file));
}

// A member can keep its data on the same file system, so queries take at most half of its space.
Status SpillDirectory::reserve_bytes(std::uint64_t byte_count) {
  const Result<std::uint64_t> free_bytes = file_system_.get_free_bytes(path_);
  if (!free_bytes.ok()) return describe_failure(free_bytes.error());
  const std::uint64_t used_bytes = used_bytes_ += byte_count;
  if (used_bytes <= quota_bytes_ && used_bytes + byte_count <= *free_bytes) return {};
  used_bytes_ -= byte_count;
  if (used_bytes > quota_bytes_) {
    return make_error(ErrorCode::query_memory_limit_exceeded,
                      "the temporary files of running queries would exceed max_spill_bytes={}",
                      quota_bytes_);
  }
  return make_error(ErrorCode::out_of_disk_space,
                    "the temporary files of running queries would take {} bytes, and "
                    "spill_directory={} has only {} free",
                    used_bytes, path_, *free_bytes);
}

Error SpillDirectory::describe_failure(const Error& error) const {
  return make_error(
      error.code == ErrorCode::out_of_disk_space ? error.code : ErrorCode::operation_failed,
      "a query cannot use a temporary file in spill_directory={}: {}", path_, error.message);
}

}  // namespace waybill::router
