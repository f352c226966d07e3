#include "storage/memory_engine.h"

#include <atomic>
#include <map>
#include <mutex>
#include <ranges>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

// File layout, little-endian: the values; the index, which has (u32 key size, key, u32 value size,
// u64 value checksum) for each value; the u64 offset of the index; the u64 checksum of the index
// and that offset.
constexpr std::size_t footer_bytes = 16;
constexpr std::string_view table_name = "table";

struct Location {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;
};
using Index = std::map<std::string, Location, std::less<>>;

Result<std::string> treat_unreadable_as_damaged(Result<std::string> bytes) {
  if (!bytes.ok() && bytes.error().code == ErrorCode::io_error) {
    bytes.error().code = ErrorCode::corruption;
  }
  return bytes;
}

// One version of the table file. It stays readable after the file is replaced.
struct Table {
  Result<std::string> read_value(const Location& location) const {
    ASSIGN_OR_RETURN(std::string value,
                     treat_unreadable_as_damaged(file->read_at(location.offset, location.size)));
    if (compute_checksum(value) == location.checksum) return value;
    return make_error(ErrorCode::corruption, "checksum mismatch at offset {} of {}",
                      location.offset, path);
  }

  Result<std::string> read_content() const {
    return file ? treat_unreadable_as_damaged(file->read_at(0, file_bytes)) : std::string();
  }

  std::string path;
  // Null until the first write.
  std::unique_ptr<File> file;
  std::uint64_t file_bytes = 0;
  Index index;
};

// Returns a table file with the values that `index` locates in `values`.
std::string encode_table(const Index& index, std::string_view values) {
  std::string content;
  std::string encoded_index;
  for (const auto& [key, location] : index) {
    content += values.substr(location.offset, location.size);
    append_little_endian(encoded_index, static_cast<std::uint32_t>(key.size()));
    encoded_index += key;
    append_little_endian(encoded_index, location.size);
    append_little_endian(encoded_index, location.checksum);
  }
  append_little_endian(encoded_index, std::uint64_t{content.size()});
  append_little_endian(encoded_index, compute_checksum(encoded_index));
  return content + encoded_index;
}

Result<Index> decode_index(std::string_view content, std::string_view path) {
  const Error damaged = make_error(ErrorCode::corruption, "the index of {} is damaged", path);
  if (content.size() < footer_bytes) return damaged;
  const std::size_t footer_offset = content.size() - footer_bytes;
  const auto index_offset = load_little_endian<std::uint64_t>(&content[footer_offset]);
  if (index_offset > footer_offset ||
      load_little_endian<std::uint64_t>(&content[footer_offset + 8]) !=
          compute_checksum(content.substr(index_offset, footer_offset + 8 - index_offset))) {
    return damaged;
  }
  Index index;
  std::uint64_t value_offset = 0;
  for (std::size_t offset = index_offset; offset < footer_offset;) {
    std::string key(
        content.substr(offset + 4, load_little_endian<std::uint32_t>(&content[offset])));
    offset += 4 + key.size();
    const Location location = {value_offset, load_little_endian<std::uint32_t>(&content[offset]),
                               load_little_endian<std::uint64_t>(&content[offset + 4])};
    offset += 12;
    value_offset += location.size;
    index.emplace_hint(index.end(), std::move(key), location);
  }
  return index;
}

std::string get_table_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, table_name);
}

Result<std::shared_ptr<const Table>> open_table(FileSystem& file_system, const std::string& path,
                                                std::string_view content) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.open_file(path, OpenMode::read_only));
  ASSIGN_OR_RETURN(Index index, decode_index(content, path));
  return std::make_shared<const Table>(path, std::move(file), content.size(), std::move(index));
}

Result<std::shared_ptr<const Table>> load_table(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content,
                   treat_unreadable_as_damaged(read_file(file_system, path)));
  return open_table(file_system, path, content);
}

Status verify_table(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto table, load_table(file_system, path));
  for (const auto& [key, location] : table->index) RETURN_IF_ERROR(table->read_value(location));
  return {};
}

class MemorySnapshot final : public EngineSnapshot {
 public:
  explicit MemorySnapshot(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy /*policy*/) const override {
    RETURN_IF_ERROR(check_residency(key, mode, 2));
    const auto entry = table_->index.find(key);
    if (entry == table_->index.end()) return Value();
    ASSIGN_OR_RETURN(std::string value, read_value(entry->second, mode));
    return make_value(std::move(value));
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    RETURN_IF_ERROR(check_residency(range.begin, mode, 2));
    const Index& index = table_->index;
    const std::ranges::subrange entries(
        index.lower_bound(range.begin),
        range.end.empty() ? index.end() : index.lower_bound(range.end));
    const auto visit_entries = [&](const auto& sequence) -> Status {
      for (const auto& [key, location] : sequence) {
        RETURN_IF_ERROR(check_residency(key, mode, 16));
        ASSIGN_OR_RETURN(const std::string value, read_value(location, mode));
        if (!visitor(key, value)) break;
      }
      return {};
    };
    if (direction == Direction::ascending) return visit_entries(entries);
    return visit_entries(std::views::reverse(entries));
  }

 private:
  // Fails one in `period` memory_only reads.
  Status check_residency(std::string_view key, ReadMode mode, std::uint64_t period) const {
    if (mode != ReadMode::memory_only || compute_checksum(key, ++read_count_) % period != 0)
      return {};
    return Error{ErrorCode::unavailable};
  }

  // No cache holds an unreadable value, so only a blocking read reports the failure.
  Result<std::string> read_value(const Location& location, ReadMode mode) const {
    Result<std::string> value = table_->read_value(location);
    if (!value.ok() && mode == ReadMode::memory_only) return Error{ErrorCode::unavailable};
    return value;
  }

  std::shared_ptr<const Table> table_;
  mutable std::atomic<std::uint64_t> read_count_ = 0;
};

class MemoryEngine final : public Engine {
 public:
  MemoryEngine(FileSystem& file_system, std::shared_ptr<const Table> table)
      : file_system_(file_system), table_(std::move(table)) {}

  Status write(const EngineBatch& batch) override {
    const std::scoped_lock lock(mutex_);
    ASSIGN_OR_RETURN(std::string values, table_->read_content());
    Index index = table_->index;
    for (const KeyRange& range : batch.removed_ranges) {
      index.erase(index.lower_bound(range.begin), index.lower_bound(range.end));
    }
    for (const auto& [key, value] : batch.entries) {
      if (!value) {
        index.erase(std::string(key));
        continue;
      }
      index[std::string(key)] = {values.size(), static_cast<std::uint32_t>(value->size()),
                                 compute_checksum(*value)};
      values += *value;
    }
    const std::string content = encode_table(index, values);
    RETURN_IF_ERROR(replace_file(file_system_, table_->path, content));
    ASSIGN_OR_RETURN(table_, open_table(file_system_, table_->path, content));
    return {};
  }

  std::unique_ptr<EngineSnapshot> create_snapshot() override {
    const std::scoped_lock lock(mutex_);
    return std::make_unique<MemorySnapshot>(table_);
  }

  Status create_checkpoint(const std::string& directory) override {
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(file_system_.create_directories(directory));
    ASSIGN_OR_RETURN(const std::string values, table_->read_content());
    return replace_file(file_system_, get_table_path(directory),
                        encode_table(table_->index, values));
  }

  std::vector<EngineFile> list_files() override {
    const std::scoped_lock lock(mutex_);
    if (!table_->file) return {};
    return {{std::string(table_name), table_->file_bytes}};
  }

  void stop_background_work() override {}

 private:
  FileSystem& file_system_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::shared_ptr<const Table> table_;
};

}  // namespace

EngineFactory make_memory_engine_factory(FileSystem& file_system) {
  const auto open_engine =
      [&file_system](const std::string& directory,
                     const EngineResources& /*resources*/) -> Result<std::unique_ptr<Engine>> {
    const std::string path = get_table_path(directory);
    auto table = std::make_shared<const Table>(path);
    ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
    if (exists) {
      // The previous process may have died between the rename and the sync of replace_file.
      RETURN_IF_ERROR(file_system.sync_directory(directory));
      ASSIGN_OR_RETURN(table, load_table(file_system, path));
    }
    return std::make_unique<MemoryEngine>(file_system, std::move(table));
  };
  return {open_engine, [&file_system](const std::string& directory, const std::string& name,
                                      const EngineResources& /*resources*/) {
            return verify_table(file_system, fmt::format("{}/{}", directory, name));
          }};
}

}  // namespace waybill::storage
