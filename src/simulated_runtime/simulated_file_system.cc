#include "simulated_runtime/simulated_file_system.h"

namespace waybill::simulated_runtime {

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& owner, std::string path, std::shared_ptr<Inode> inode,
           OpenMode mode)
      : owner_(owner), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  Result<std::string> read_at(std::uint64_t offset, std::size_t size) override {
    const std::string& unreadable_directory = get_faults().unreadable_directory;
    if (!unreadable_directory.empty() && path_.starts_with(unreadable_directory)) {
      return make_error(ErrorCode::io_error, "{} in {}", read_failure_message, path_);
    }
    return inode_->content.substr(std::min<std::uint64_t>(offset, inode_->content.size()), size);
  }

  // A deterministic quarter of the attempts fail.
  bool read_from_cache(std::uint64_t offset, std::span<char> target) override {
    if ((offset + ++cache_read_count_) % 4 == 0) return false;
    const Result<std::string> bytes = read_at(offset, target.size());
    return bytes.ok() && bytes->copy(target.data(), target.size()) == target.size();
  }

  Result<std::string_view> read_extent(std::uint64_t offset, std::span<char> target) {
    const Result<std::string> bytes = read_at(offset, target.size());
    if (!bytes.ok()) return Error{ErrorCode::corruption, bytes.error().message};
    if (bytes->size() < target.size()) {
      return make_error(ErrorCode::corruption, "{} ends before offset {}", path_,
                        offset + target.size());
    }
    return std::string_view(target.data(), bytes->copy(target.data(), target.size()));
  }

  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    const bool is_direct = mode_ == OpenMode::direct || mode_ == OpenMode::direct_synchronous;
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    CHECK(!is_direct || (offset | bytes.size() | address) % direct_io_alignment == 0,
          "unaligned direct write: offset={} size={}", offset, bytes.size());
    RETURN_IF_ERROR(begin_modification());
    const std::uint64_t allocated_bytes = (inode_->content.size() + direct_io_alignment - 1) /
                                          direct_io_alignment * direct_io_alignment;
    if (get_faults().is_full && !inode_->is_memory_backed &&
        offset + bytes.size() > allocated_bytes) {
      if (offset < allocated_bytes) {
        inode_->apply_change({offset, std::string(bytes.substr(0, allocated_bytes - offset))});
      }
      return make_error(ErrorCode::out_of_disk_space, "{}", full_disk_message);
    }
    if (!inode_->is_memory_backed) owner_.disk_.add_written_bytes(bytes.size());
    inode_->apply_change({offset, std::string(bytes)});
    return mode_ == OpenMode::direct_synchronous ? sync() : Status{};
  }

  Status sync() override {
    if (inode_->is_memory_backed) return {};
    RETURN_IF_ERROR(owner_.begin_modification());
    if (get_faults().sync_failure_count > 0) {
      --get_faults().sync_failure_count;
      return make_error(ErrorCode::io_error, "{}", sync_failure_message);
    }
    inode_->sync_content();
    return {};
  }

  Status truncate(std::uint64_t size) override {
    RETURN_IF_ERROR(begin_modification());
    inode_->apply_change({size, std::nullopt});
    return {};
  }

  Result<std::uint64_t> get_size() override { return inode_->content.size(); }

 private:
  DiskFaults& get_faults() { return owner_.disk_.get_faults(); }

  Status begin_modification() {
    if (is_read_only(mode_)) {
      return make_error(ErrorCode::io_error, "the file was opened read-only");
    }
    return owner_.begin_modification();
  }

  SimulatedFileSystem& owner_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
  std::uint64_t cache_read_count_ = 0;
};

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path,
                                                             OpenMode mode) {
  std::shared_ptr<Inode> inode = disk_.find_inode(path);
  if (!inode && is_read_only(mode)) {
    return make_error(mode == OpenMode::read_only ? ErrorCode::not_found : ErrorCode::corruption,
                      "file {} does not exist", path);
  }
  if (!inode) {
    RETURN_IF_ERROR(begin_modification());
    ASSIGN_OR_RETURN(inode, disk_.create_file(path));
  }
  if (inode->is_directory) return make_error(ErrorCode::io_error, "{} is a directory", path);
  return std::make_unique<OpenFile>(*this, path, std::move(inode), mode);
}

void SimulatedFileSystem::read_extents(std::span<ExtentRead> reads, bool /*is_direct*/,
                                       AlignedMemory& memory) {
  std::size_t total_bytes = 0;
  for (const ExtentRead& read : reads) total_bytes += read.size;
  char* buffer = memory.reserve_bytes(total_bytes);
  for (ExtentRead& read : reads) {
    read.bytes = static_cast<OpenFile*>(read.file)->read_extent(read.offset, {buffer, read.size});
    buffer += read.size;
  }
}

Status SimulatedFileSystem::link_file(const std::string& source, const std::string& target) {
  RETURN_IF_ERROR(begin_modification());
  return disk_.link_file(source, target);
}

Status SimulatedFileSystem::create_directories(const std::string& path) {
  RETURN_IF_ERROR(check_running());
  return disk_.create_directories(path);
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  const std::shared_ptr<Inode> directory = disk_.find_inode(path);
  if (!directory) return make_error(ErrorCode::not_found, "directory {} does not exist", path);
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory->entries) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::rename_path(const std::string& source, const std::string& target) {
  RETURN_IF_ERROR(begin_modification());
  return disk_.rename_path(source, target);
}

Status SimulatedFileSystem::remove_path(const std::string& path) {
  RETURN_IF_ERROR(begin_modification());
  disk_.remove_path(path);
  return {};
}

Status SimulatedFileSystem::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(begin_modification());
  return disk_.sync_directory(path);
}

Status SimulatedFileSystem::check_running() const {
  if (is_halted_) return make_error(ErrorCode::io_error, "the simulated process has crashed");
  return {};
}

Status SimulatedFileSystem::begin_modification() {
  int& countdown = disk_.get_faults().operations_until_crash;
  if (!is_halted_ && countdown > 0) {
    --countdown;
    if (countdown == 0) crash_process_();
  }
  return check_running();
}

}  // namespace waybill::simulated_runtime
