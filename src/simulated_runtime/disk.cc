#include "simulated_runtime/disk.h"

#include <algorithm>
#include <ranges>

namespace waybill::simulated_runtime {
namespace {

constexpr std::uint64_t sector_bytes = 512;

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    if (!name.empty() && name != ".") names.push_back(name);
    path.remove_prefix(std::min(path.size(), name.size() + 1));
  }
  return names;
}

std::shared_ptr<Inode> make_inode(bool is_directory, bool is_memory_backed) {
  return std::make_shared<Inode>(Inode{is_directory, is_memory_backed});
}

std::shared_ptr<Inode> walk_path(std::shared_ptr<Inode> inode,
                                 const std::vector<std::string_view>& names) {
  for (const std::string_view name : names) {
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

void write_bytes(std::string& content, std::uint64_t offset, std::string_view bytes) {
  if (content.size() < offset) content.resize(offset);
  content.replace(offset, bytes.size(), bytes);
}

void apply_to_content(std::string& content, const Inode::Change& change) {
  if (change.bytes) {
    write_bytes(content, change.offset, *change.bytes);
  } else {
    content.resize(change.offset);
  }
}

void set_entry(Inode::Entries& entries, const std::string& name, std::shared_ptr<Inode> inode) {
  if (inode) {
    entries[name] = std::move(inode);
  } else {
    entries.erase(name);
  }
}

void add_to_image(const Inode& directory, const std::string& prefix, DiskImage& image) {
  for (const auto& [name, inode] : directory.entries) {
    if (inode->is_directory) {
      image[prefix + name] = std::nullopt;
      add_to_image(*inode, prefix + name + "/", image);
    } else {
      image[prefix + name] = inode->content;
    }
  }
}

Error make_missing_path_error(std::string_view path) {
  return make_error(ErrorCode::not_found, "path {} does not exist", path);
}

}  // namespace

void Inode::apply_change(Change change) {
  apply_to_content(content, change);
  if (!is_memory_backed) unsynced_changes.push_back(std::move(change));
}

void Inode::sync_content() {
  for (Change& change : unsynced_changes) {
    if (durable_content.empty() && change.offset == 0 && change.bytes) {
      durable_content = *std::move(change.bytes);
    } else {
      apply_to_content(durable_content, change);
    }
  }
  unsynced_changes.clear();
}

Disk::Disk(Random random) : random_(random), root_(make_inode(true, false)) {
  mount_memory_backed_directory();
}

void Disk::lose_power() {
  unsynced_operations_.resize(random_.draw_below(unsynced_operations_.size() + 1));
  for (const DirectoryOperation& operation : unsynced_operations_) {
    for (const EntryChange& change : operation) {
      set_entry(change.directory->durable_entries, change.name, change.inode);
    }
  }
  unsynced_operations_.clear();
  revert_to_durable_state(*root_);
  mount_memory_backed_directory();
}

DiskImage Disk::capture_image(const std::string& directory) const {
  DiskImage image;
  if (const auto inode = find_inode(directory)) add_to_image(*inode, "", image);
  return image;
}

void Disk::restore_image(const std::string& directory, const DiskImage& image) {
  remove_path(directory);
  CHECK(create_directories(directory).ok());
  for (const auto& [relative_path, content] : image) {
    const std::string path = fmt::format("{}/{}", directory, relative_path);
    if (!content) {
      CHECK(create_directories(path).ok());
      continue;
    }
    const std::shared_ptr<Inode> file = create_file(path).value();
    file->content = file->durable_content = *content;
    sync_entries(*locate_entry(path)->directory);
  }
}

void Disk::corrupt_byte(const std::string& path, std::uint64_t offset) {
  const std::shared_ptr<Inode> file = find_inode(path);
  CHECK(file && offset < file->content.size(), "path={} has no offset={}", path, offset);
  file->apply_change({offset, std::string(1, static_cast<char>(~file->content[offset]))});
  file->sync_content();
}

std::shared_ptr<Inode> Disk::find_inode(std::string_view path) const {
  return walk_path(root_, split_path(path));
}

Result<std::shared_ptr<Inode>> Disk::create_file(std::string_view path) {
  ASSIGN_OR_RETURN(EntryChange entry, locate_entry(path));
  entry.inode = make_inode(false, entry.directory->is_memory_backed);
  apply_operation({entry});
  return entry.inode;
}

Status Disk::create_directories(std::string_view path) {
  std::shared_ptr<Inode> directory = root_;
  for (const std::string_view name : split_path(path)) {
    if (!directory->entries.contains(name)) {
      apply_operation(
          {{directory, std::string(name), make_inode(true, directory->is_memory_backed)}});
      sync_entries(*directory);
    }
    directory = directory->entries.find(name)->second;
    if (!directory->is_directory) {
      return make_error(ErrorCode::io_error, "{} in path {} is not a directory", name, path);
    }
  }
  return {};
}

Status Disk::link_file(std::string_view source, std::string_view target) {
  ASSIGN_OR_RETURN(EntryChange addition, locate_entry(target));
  addition.inode = find_inode(source);
  if (!addition.inode) return make_missing_path_error(source);
  if (find_inode(target)) return make_error(ErrorCode::io_error, "link target {} exists", target);
  apply_operation({addition});
  return {};
}

Status Disk::rename_path(std::string_view source, std::string_view target) {
  ASSIGN_OR_RETURN(const EntryChange removal, locate_entry(source));
  ASSIGN_OR_RETURN(EntryChange addition, locate_entry(target));
  addition.inode = find_inode(source);
  if (!addition.inode) return make_missing_path_error(source);
  const std::shared_ptr<Inode> replaced = find_inode(target);
  if (replaced && (replaced->is_directory || addition.inode->is_directory)) {
    return make_error(ErrorCode::io_error, "rename target {} exists", target);
  }
  apply_operation({removal, addition});
  return {};
}

void Disk::remove_path(std::string_view path) {
  if (find_inode(path)) apply_operation({locate_entry(path).value()});
}

Status Disk::sync_directory(std::string_view path) {
  const std::shared_ptr<Inode> directory = find_inode(path);
  if (!directory) return make_missing_path_error(path);
  sync_entries(*directory);
  return {};
}

Result<Disk::EntryChange> Disk::locate_entry(std::string_view path) const {
  std::vector<std::string_view> names = split_path(path);
  if (names.empty()) return make_error(ErrorCode::io_error, "path {} has no parent", path);
  std::string name(names.back());
  names.pop_back();
  std::shared_ptr<Inode> directory = walk_path(root_, names);
  if (!directory || !directory->is_directory) return make_missing_path_error(path);
  return EntryChange{std::move(directory), std::move(name), nullptr};
}

void Disk::apply_operation(DirectoryOperation operation) {
  for (const EntryChange& change : operation) {
    set_entry(change.directory->entries, change.name, change.inode);
  }
  if (!operation.front().directory->is_memory_backed) {
    unsynced_operations_.push_back(std::move(operation));
  }
}

void Disk::sync_entries(const Inode& directory) {
  // A rename between directories depends on the earlier operations of both.
  std::vector<const Inode*> synced_directories = {&directory};
  const auto is_synced = [&](const EntryChange& change) {
    return std::ranges::count(synced_directories, change.directory.get()) > 0;
  };
  std::vector<DirectoryOperation> synced_operations;
  for (DirectoryOperation& operation : std::views::reverse(unsynced_operations_)) {
    if (std::ranges::none_of(operation, is_synced)) continue;
    for (const EntryChange& change : operation) {
      if (!is_synced(change)) synced_directories.push_back(change.directory.get());
    }
    synced_operations.push_back(std::exchange(operation, {}));
  }
  std::erase_if(unsynced_operations_, [](const auto& operation) { return operation.empty(); });
  for (const DirectoryOperation& operation : std::views::reverse(synced_operations)) {
    for (const EntryChange& change : operation) {
      set_entry(change.directory->durable_entries, change.name, change.inode);
    }
  }
}

void Disk::revert_to_durable_state(Inode& inode) {
  tear_unsynced_changes(inode);
  inode.content = inode.durable_content;
  inode.entries = inode.durable_entries;
  for (const auto& [name, child] : inode.entries) revert_to_durable_state(*child);
}

void Disk::tear_unsynced_changes(Inode& file) {
  if (file.unsynced_changes.empty()) return;
  const double survival_probability = random_.choose_value({0.0, 0.0, 0.5, 0.9, 1.0});
  for (const Inode::Change& change : std::exchange(file.unsynced_changes, {})) {
    if (!change.bytes) {
      if (random_.draw_boolean(survival_probability)) file.durable_content.resize(change.offset);
      continue;
    }
    std::string_view bytes = *change.bytes;
    for (std::uint64_t offset = change.offset; !bytes.empty();) {
      const std::string_view sector = bytes.substr(0, sector_bytes - offset % sector_bytes);
      if (random_.draw_boolean(survival_probability)) {
        write_bytes(file.durable_content, offset, sector);
      }
      offset += sector.size();
      bytes.remove_prefix(sector.size());
    }
  }
}

void Disk::mount_memory_backed_directory() {
  CHECK(create_directories(memory_backed_directory).ok());
  find_inode(memory_backed_directory)->is_memory_backed = true;
}

}  // namespace waybill::simulated_runtime
