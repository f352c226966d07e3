#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "simulated_runtime/random.h"

namespace waybill::simulated_runtime {

// Files under this directory are memory-backed: they survive a process crash, not a power loss.
inline constexpr std::string_view memory_backed_directory = "/dev/shm";

// A file or directory with its visible and its durable state.
struct Inode {
  // A write, or a truncation to `offset` bytes if `bytes` is absent.
  struct Change {
    std::uint64_t offset = 0;
    std::optional<std::string> bytes;
  };
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  void apply_change(Change change);
  void sync_content();

  bool is_directory = false;
  bool is_memory_backed = false;
  std::string content;
  std::string durable_content;
  std::vector<Change> unsynced_changes;
  Entries entries;
  Entries durable_entries;
};

// The visible content of a directory tree by relative path. Directories have no value.
using DiskImage = std::map<std::string, std::optional<std::string>>;

// The messages of the errors that DiskFaults causes.
inline constexpr std::string_view full_disk_message = "the simulated disk is full";
inline constexpr std::string_view sync_failure_message = "simulated sync failure";
inline constexpr std::string_view read_failure_message = "simulated read failure";

struct DiskFaults {
  // No byte is free: a write that extends a file fails with out_of_disk_space at the end of the
  // file's last block.
  bool is_full = false;
  // The number of following syncs that fail with io_error.
  int sync_failure_count = 0;
  // If positive, the process crashes during that following write, sync, rename or removal.
  int operations_until_crash = 0;
  // Unless empty, reads of the files under this directory fail with io_error.
  std::string unreadable_directory;
};

// One host's files. Processes use it through SimulatedFileSystem; tests inject faults here.
class Disk {
 public:
  explicit Disk(Random random);

  DiskFaults& get_faults() { return faults_; }
  void add_written_bytes(std::size_t byte_count) { written_bytes_ += byte_count; }
  // Excludes memory-backed files.
  std::uint64_t get_written_bytes() const { return written_bytes_; }
  // Drops or tears unsynced writes, undoes a suffix of the unsynced directory operations, and
  // deletes the memory-backed files.
  void lose_power();
  DiskImage capture_image(const std::string& directory) const;
  // Durably replaces `directory`. An empty image leaves it empty.
  void restore_image(const std::string& directory, const DiskImage& image);
  // Durably inverts the byte at `offset`. Requires a file that contains that offset.
  void corrupt_byte(const std::string& path, std::uint64_t offset);

  // Returns null if `path` is missing.
  std::shared_ptr<Inode> find_inode(std::string_view path) const;
  Result<std::shared_ptr<Inode>> create_file(std::string_view path);
  Status create_directories(std::string_view path);
  Status link_file(std::string_view source, std::string_view target);
  Status rename_path(std::string_view source, std::string_view target);
  void remove_path(std::string_view path);
  Status sync_directory(std::string_view path);

 private:
  // Sets or, if `inode` is null, removes one directory entry.
  struct EntryChange {
    std::shared_ptr<Inode> directory;
    std::string name;
    std::shared_ptr<Inode> inode;
  };
  // The changes of one operation become durable together.
  using DirectoryOperation = std::vector<EntryChange>;

  Result<EntryChange> locate_entry(std::string_view path) const;
  void apply_operation(DirectoryOperation operation);
  void sync_entries(const Inode& directory);
  void revert_to_durable_state(Inode& inode);
  void tear_unsynced_changes(Inode& file);
  void mount_memory_backed_directory();

  Random random_;
  DiskFaults faults_;
  std::uint64_t written_bytes_ = 0;
  std::shared_ptr<Inode> root_;
  std::vector<DirectoryOperation> unsynced_operations_;
};

}  // namespace waybill::simulated_runtime
