#include "storage/values/value_file.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// Reads one file from the disk in bursts, and around the page cache.
class DirectReader {
 public:
  DirectReader(const ValueDirectory& directory, File& file) : directory_(directory), file_(file) {}

  // The result is valid until the next call.
  Result<std::string_view> read_bytes(std::uint64_t offset, std::size_t size) {
    ExtentRead read{&file_, offset, size};
    directory_.get_file_system().read_extents({&read, 1}, /*is_direct=*/true, memory_);
    return std::move(read.bytes);
  }

  struct Index {
    std::string bytes;
    std::uint32_t offset = 0;
  };

  Result<Index> read_index(const ValueFileId& id, std::uint64_t file_bytes) {
    const Error damaged =
        make_error(ErrorCode::corruption, "{} has no valid footer", directory_.get_file_path(id));
    if (file_bytes < file_footer_bytes) return damaged;
    const std::uint64_t end = file_bytes - file_footer_bytes;
    ASSIGN_OR_RETURN(const std::string_view footer, read_bytes(end, file_footer_bytes));
    Index index{.offset = load_little_endian<std::uint32_t>(footer.data())};
    if (index.offset >= end) return damaged;
    std::string record;
    for (std::uint64_t offset = index.offset; offset < end; offset += value_burst_bytes) {
      ASSIGN_OR_RETURN(const std::string_view part,
                       read_bytes(offset, std::min(value_burst_bytes, end - offset)));
      record += part;
    }
    RETURN_IF_ERROR(decode_record(record, {id, index.offset, {}}, {}, index.bytes));
    return index;
  }

 private:
  const ValueDirectory& directory_;
  File& file_;
  AlignedMemory memory_;
};

// Only the device can fail to report the size of an open file.
Result<std::uint64_t> get_file_size(File& file) {
  Result<std::uint64_t> size = file.get_size();
  if (!size.ok()) size.error().code = ErrorCode::corruption;
  return size;
}

}  // namespace

Result<File*> ValueFile::open_file(const ValueDirectory& directory) const {
  if (File* const file = find_open_file()) return file;
  const std::scoped_lock lock(mutex_);
  if (!file_) {
    const ReadStallTimer::Read pending(directory.get_read_stall_timer());
    ASSIGN_OR_RETURN(file_, directory.get_file_system().open_file(directory.get_file_path(id),
                                                                  OpenMode::random_access));
    open_file_.store(file_.get(), std::memory_order_release);
  }
  return file_.get();
}

Status ValueFile::verify_size(const ValueDirectory& directory) const {
  ASSIGN_OR_RETURN(File* const file, open_file(directory));
  ASSIGN_OR_RETURN(const std::uint64_t size, get_file_size(*file));
  if (size == file_bytes) return {};
  return make_error(ErrorCode::corruption, "{} has {} bytes, expected {}",
                    directory.get_file_path(id), size, file_bytes);
}

Result<std::string> ValueFile::read_index(const ValueDirectory& directory) const {
  ASSIGN_OR_RETURN(File* const file, open_file(directory));
  ASSIGN_OR_RETURN(auto index, DirectReader(directory, *file).read_index(id, file_bytes));
  return std::move(index.bytes);
}

Status verify_value_file(const ValueDirectory& directory, const ValueFileId& id) {
  const std::string path = directory.get_file_path(id);
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                   directory.get_file_system().open_file(path, OpenMode::random_access));
  ASSIGN_OR_RETURN(const std::uint64_t file_bytes, get_file_size(*file));
  DirectReader reader(directory, *file);
  ASSIGN_OR_RETURN(const auto index, reader.read_index(id, file_bytes));
  ASSIGN_OR_RETURN(const std::vector<SizedKey> records, decode_sized_keys(index.bytes));
  std::uint32_t offset = 0;
  std::string_view unverified;
  for (const auto& [key, size] : records) {
    if (size == 0 || size > index.offset - offset) {
      return make_error(ErrorCode::corruption, "the index of {} has a record of {} bytes at {}",
                        path, size, offset);
    }
    if (unverified.size() < size) {
      const std::size_t byte_count =
          std::clamp<std::size_t>(value_burst_bytes, size, index.offset - offset);
      if (directory.get_options().may_sleep) {
        directory.get_resources().limiter->wait_for_bytes(IoConsumer::scrub, byte_count);
      }
      ASSIGN_OR_RETURN(unverified, reader.read_bytes(offset, byte_count));
    }
    RETURN_IF_ERROR(verify_record(unverified.substr(0, size), {id, offset, key}));
    unverified.remove_prefix(size);
    offset += size;
  }
  return {};
}

}  // namespace waybill::storage
