#include "runtime/file_system.h"

#include <filesystem>

namespace waybill {

char* AlignedMemory::reserve_bytes(std::size_t byte_count) {
  if (!storage_ || capacity_ < byte_count) {
    // NOLINTNEXTLINE(*-avoid-c-arrays)
    storage_ = std::make_unique_for_overwrite<char[]>(byte_count + direct_io_alignment);
    capacity_ = byte_count;
  }
  const auto address = reinterpret_cast<std::uintptr_t>(storage_.get());
  return storage_.get() + (align_to_direct_io(address) - address);
}

Result<std::string> read_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_only));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  return file->read_at(0, size);
}

Status replace_file(FileSystem& file_system, const std::string& path, std::string_view content) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, OpenMode::read_write));
  RETURN_IF_ERROR(file->truncate(0));
  RETURN_IF_ERROR(file->write_at(0, content));
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(file_system.rename_path(temporary_path, path));
  const std::string parent = std::filesystem::path(path).parent_path();
  return file_system.sync_directory(parent.empty() ? "." : parent);
}

}  // namespace waybill
