#include "storage/memory_engine.h"

#include <atomic>
#include <map>
#include <mutex>
#include <ranges>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

using Table = std::map<std::string, Value, std::less<>>;

// File layout, little-endian: (u32 size, bytes) for each key and value, then a u64 checksum.
constexpr std::string_view file_name = "/table";

std::string encode_table(const Table& table) {
  std::string bytes;
  for (const auto& [key, value] : table) {
    for (const std::string* field : {&key, value.get()}) {
      append_little_endian(bytes, static_cast<std::uint32_t>(field->size()));
      bytes += *field;
    }
  }
  append_little_endian(bytes, compute_checksum(bytes));
  return bytes;
}

Result<Table> decode_table(std::string_view bytes, const std::string& path) {
  std::string_view body = bytes.substr(0, bytes.size() - std::min<std::size_t>(bytes.size(), 8));
  if (bytes.size() < 8 ||
      load_little_endian<std::uint64_t>(&bytes[body.size()]) != compute_checksum(body)) {
    return make_error(ErrorCode::corruption, "checksum mismatch in {}", path);
  }
  const auto take_field = [&body] {
    std::string field(body.substr(4, load_little_endian<std::uint32_t>(body.data())));
    body.remove_prefix(4 + field.size());
    return field;
  };
  Table table;
  while (!body.empty()) {
    std::string key = take_field();
    table.emplace_hint(table.end(), std::move(key), make_value(take_field()));
  }
  return table;
}

class MemorySnapshot final : public EngineSnapshot {
 public:
  explicit MemorySnapshot(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy /*policy*/) const override {
    RETURN_IF_ERROR(check_residency(key, mode, 2));
    const auto entry = table_->find(key);
    return entry == table_->end() ? Value() : entry->second;
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    RETURN_IF_ERROR(check_residency(range.begin, mode, 2));
    const std::ranges::subrange entries(
        table_->lower_bound(range.begin),
        range.end.empty() ? table_->end() : table_->lower_bound(range.end));
    const auto visit_entries = [&](const auto& sequence) -> Status {
      for (const auto& [key, value] : sequence) {
        RETURN_IF_ERROR(check_residency(key, mode, 16));
        if (!visitor(key, *value)) break;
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

  std::shared_ptr<const Table> table_;
  mutable std::atomic<std::uint64_t> read_count_ = 0;
};

class MemoryEngine final : public Engine {
 public:
  MemoryEngine(FileSystem& file_system, std::string directory, Table table)
      : file_system_(file_system),
        directory_(std::move(directory)),
        table_(std::make_shared<const Table>(std::move(table))) {}

  Status write(const EngineBatch& batch) override {
    const std::scoped_lock lock(mutex_);
    Table table = *table_;
    for (const KeyRange& range : batch.removed_ranges) {
      table.erase(table.lower_bound(range.begin), table.lower_bound(range.end));
    }
    for (const auto& [key, value] : batch.entries) {
      if (value) {
        table[std::string(key)] = make_value(std::string(*value));
      } else {
        table.erase(std::string(key));
      }
    }
    table_ = std::make_shared<const Table>(std::move(table));
    return write_table(directory_);
  }

  std::unique_ptr<EngineSnapshot> create_snapshot() override {
    const std::scoped_lock lock(mutex_);
    return std::make_unique<MemorySnapshot>(table_);
  }

  Status create_checkpoint(const std::string& directory) override {
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(file_system_.create_directories(directory));
    return write_table(directory);
  }

  void stop_background_work() override {}

 private:
  Status write_table(const std::string& directory) {
    return replace_file(file_system_, directory + std::string(file_name), encode_table(*table_));
  }

  FileSystem& file_system_;
  std::string directory_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::shared_ptr<const Table> table_;
};

}  // namespace

EngineFactory make_memory_engine_factory(FileSystem& file_system) {
  return [&file_system](const std::string& directory,
                        std::uint64_t /*cache_bytes*/) -> Result<std::unique_ptr<Engine>> {
    const std::string path = directory + std::string(file_name);
    Table table;
    if (file_system.path_exists(path)) {
      // The previous process may have died between the rename and the sync of replace_file.
      RETURN_IF_ERROR(file_system.sync_directory(directory));
      ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
      ASSIGN_OR_RETURN(table, decode_table(bytes, path));
    }
    return std::make_unique<MemoryEngine>(file_system, directory, std::move(table));
  };
}

}  // namespace waybill::storage
