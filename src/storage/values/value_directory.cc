#include "storage/values/value_directory.h"

#include <algorithm>

#include "base/split_mix.h"

namespace waybill::storage {
namespace {

constexpr Ballast::Priority ballast_priority = Ballast::Priority::table_file;

}  // namespace

ValueDirectory::ValueDirectory(FileSystem& file_system, std::string path, EngineResources resources,
                               const ValueFileOptions& options)
    : file_system_(file_system),
      path_(std::move(path)),
      resources_(std::move(resources)),
      options_(options) {}

void ValueDirectory::reserve_number(FileNumber number) {
  last_number_ = std::max<FileNumber>(last_number_, number);
}

ValueFileId ValueDirectory::allocate_id() {
  const FileNumber number = ++last_number_;
  CHECK(number != 0, "{} has used every file number", path_);
  return {number, SplitMix64(options_.random_seed + number)()};
}

Result<std::unique_ptr<File>> ValueDirectory::create_file(const ValueFileId& id,
                                                          OpenMode mode) const {
  const auto create = [&] { return file_system_.open_file(get_file_path(id), mode); };
  return resources_.ballast ? resources_.ballast->run_creation(ballast_priority, create) : create();
}

Status ValueDirectory::write_bytes(File& file, std::uint64_t offset, std::string_view bytes) const {
  const auto write = [&] { return file.write_at(offset, bytes); };
  return resources_.ballast ? resources_.ballast->run_write(bytes.size(), ballast_priority, write)
                            : write();
}

Status ValueDirectory::link_file(const ValueFileId& id, const std::string& target_directory) const {
  const auto link = [&] {
    return file_system_.link_file(get_file_path(id), target_directory + "/" + id.format_name());
  };
  return resources_.ballast ? resources_.ballast->run_creation(ballast_priority, link) : link();
}

Status ValueDirectory::remove_file(const ValueFileId& id) const {
  Status removed = file_system_.remove_path(get_file_path(id));
  if (resources_.ballast) resources_.ballast->restore_released_bytes();
  return removed;
}

Result<std::uint64_t> ValueDirectory::measure_usable_bytes() const {
  ASSIGN_OR_RETURN(const std::uint64_t free_bytes, file_system_.get_free_bytes(path_));
  return free_bytes + (resources_.ballast ? resources_.ballast->measure_file() : 0);
}

}  // namespace waybill::storage
