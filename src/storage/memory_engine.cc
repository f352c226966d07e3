#include "storage/memory_engine.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <ranges>
#include <span>
#include <utility>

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

// The index in its file's encoding, so that a write copies adjacent unchanged entries as one block.
class Index {
 public:
  Index() = default;
  explicit Index(std::string_view encoded) : encoded_(encoded) {
    while (offsets_.back().entry < encoded_.size()) add_offsets();
  }

  std::size_t size() const { return offsets_.size() - 1; }
  const std::string& get_encoding() const { return encoded_; }
  // `position` may be size().
  std::uint64_t get_value_offset(std::size_t position) const { return offsets_[position].value; }

  std::string_view get_key(std::size_t position) const {
    const char* entry = &encoded_[offsets_[position].entry];
    return {entry + 4, load_little_endian<std::uint32_t>(entry)};
  }

  Location get_location(std::size_t position) const {
    const std::string_view key = get_key(position);
    const char* fields = key.data() + key.size();
    return {offsets_[position].value, load_little_endian<std::uint32_t>(fields),
            load_little_endian<std::uint64_t>(fields + 4)};
  }

  std::size_t find_lower_bound(std::string_view key) const {
    const auto positions = std::views::iota(std::size_t{0}, size());
    const auto is_before = [&](std::size_t position) { return get_key(position) < key; };
    return std::size_t(std::ranges::partition_point(positions, is_before) - positions.begin());
  }

  void reserve_successor(const Index& other, std::size_t added_count, std::size_t added_key_bytes) {
    encoded_.reserve(other.encoded_.size() + added_key_bytes + added_count * entry_field_bytes);
    offsets_.reserve(other.offsets_.size() + added_count);
  }

  void append_entry(std::string_view key, std::string_view value) {
    append_little_endian(encoded_, static_cast<std::uint32_t>(key.size()));
    encoded_ += key;
    append_little_endian(encoded_, static_cast<std::uint32_t>(value.size()));
    append_little_endian(encoded_, compute_checksum(value));
    add_offsets();
  }

  // Appends the positions [begin, end) of `source`.
  void append_entries(const Index& source, std::size_t begin, std::size_t end) {
    const Offsets from = source.offsets_[begin];
    const Offsets to = offsets_.back();
    encoded_.append(source.encoded_, from.entry, source.offsets_[end].entry - from.entry);
    const std::size_t old_count = offsets_.size();
    offsets_.insert(offsets_.end(), &source.offsets_[begin] + 1, &source.offsets_[end] + 1);
    for (Offsets& offsets : std::span(offsets_).subspan(old_count)) {
      offsets = {offsets.entry - from.entry + to.entry, offsets.value - from.value + to.value};
    }
  }

 private:
  static constexpr std::size_t entry_field_bytes = 16;

  struct Offsets {
    std::uint32_t entry = 0;
    std::uint32_t value = 0;
  };

  // Adds the end of the first entry of encoded_ that offsets_ does not cover.
  void add_offsets() {
    const Location location = get_location(size());
    const std::size_t entry_end =
        offsets_.back().entry + get_key(size()).size() + entry_field_bytes;
    offsets_.push_back({std::uint32_t(entry_end), std::uint32_t(location.offset + location.size)});
  }

  std::string encoded_;
  // Where each entry and its value begin, and then where the last ones end.
  std::vector<Offsets> offsets_{1};
};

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

  Result<std::string> read_values() const {
    if (!file) return std::string();
    return treat_unreadable_as_damaged(file->read_at(0, index.get_value_offset(index.size())));
  }

  std::string path;
  // Null until the first write.
  std::unique_ptr<File> file;
  std::uint64_t file_bytes = 0;
  Index index;
};

struct EncodedTable {
  std::string content;
  Index index;
};

void append_index(EncodedTable& table) {
  const std::size_t index_offset = table.content.size();
  table.content += table.index.get_encoding();
  append_little_endian(table.content, std::uint64_t{index_offset});
  append_little_endian(table.content,
                       compute_checksum(std::string_view(table.content).substr(index_offset)));
}

// Returns the intervals [first, second) of the positions that `batch` removes or replaces, sorted.
std::vector<std::pair<std::size_t, std::size_t>> find_obsolete_positions(const Index& index,
                                                                         const EngineBatch& batch) {
  std::vector<std::pair<std::size_t, std::size_t>> intervals;
  intervals.reserve(batch.removed_ranges.size() + batch.entries.size());
  for (const KeyRange& range : batch.removed_ranges) {
    intervals.emplace_back(index.find_lower_bound(range.begin), index.find_lower_bound(range.end));
  }
  for (const EngineBatch::Entry& entry : batch.entries) {
    const std::size_t position = index.find_lower_bound(entry.key);
    if (position < index.size() && index.get_key(position) == entry.key) {
      intervals.emplace_back(position, position + 1);
    }
  }
  std::ranges::sort(intervals);
  return intervals;
}

// Returns the table file that results from applying `batch` to `index` and its `values`.
EncodedTable encode_table(const Index& index, std::string_view values, const EngineBatch& batch) {
  EncodedTable table;
  std::size_t added_bytes = 0;
  for (const auto& [key, value, compression] : batch.entries)
    added_bytes += key.size() + value.value_or("").size();
  table.index.reserve_successor(index, batch.entries.size(), added_bytes);
  table.content.reserve(index.get_value_offset(index.size()) + added_bytes +
                        table.index.get_encoding().capacity() + footer_bytes);

  const auto obsolete_positions = find_obsolete_positions(index, batch);
  auto obsolete = obsolete_positions.begin();
  std::size_t position = 0;
  const auto copy_until = [&](std::size_t end) {
    while (position < end) {
      const bool has_obsolete = obsolete != obsolete_positions.end();
      if (has_obsolete && obsolete->first <= position) {
        position = std::max(position, (obsolete++)->second);
        continue;
      }
      const std::size_t next = has_obsolete ? std::min(end, obsolete->first) : end;
      const std::uint64_t offset = index.get_value_offset(position);
      table.content += values.substr(offset, index.get_value_offset(next) - offset);
      table.index.append_entries(index, std::exchange(position, next), next);
    }
  };
  for (const auto& [key, value, compression] : batch.entries) {
    if (!value) continue;
    copy_until(index.find_lower_bound(key));
    table.content += *value;
    table.index.append_entry(key, *value);
  }
  copy_until(index.size());
  append_index(table);
  CHECK(table.content.size() <= UINT32_MAX, "a table of {} bytes is too large",
        table.content.size());
  return table;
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
  return Index(content.substr(index_offset, footer_offset - index_offset));
}

std::string get_table_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, table_name);
}

Result<std::shared_ptr<const Table>> load_table(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content,
                   treat_unreadable_as_damaged(read_file(file_system, path)));
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.open_file(path, OpenMode::read_only));
  ASSIGN_OR_RETURN(Index index, decode_index(content, path));
  return std::make_shared<const Table>(path, std::move(file), content.size(), std::move(index));
}

Status verify_table(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto table, load_table(file_system, path));
  for (std::size_t position = 0; position < table->index.size(); ++position) {
    RETURN_IF_ERROR(table->read_value(table->index.get_location(position)));
  }
  return {};
}

class MemorySnapshot final : public EngineSnapshot {
 public:
  explicit MemorySnapshot(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy /*policy*/) const override {
    RETURN_IF_ERROR(check_residency(key, mode, 2));
    const Index& index = table_->index;
    const std::size_t position = index.find_lower_bound(key);
    if (position == index.size() || index.get_key(position) != key) return Value();
    ASSIGN_OR_RETURN(std::string value, read_value(index.get_location(position), mode));
    return make_value(std::move(value));
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    RETURN_IF_ERROR(check_residency(range.begin, mode, 2));
    const Index& index = table_->index;
    const std::size_t begin = index.find_lower_bound(range.begin);
    const std::size_t end = range.end.empty() ? index.size() : index.find_lower_bound(range.end);
    const auto entries = std::views::iota(begin, std::max(begin, end));
    const auto visit_entries = [&](const auto& sequence) -> Status {
      for (const std::size_t position : sequence) {
        const std::string_view key = index.get_key(position);
        RETURN_IF_ERROR(check_residency(key, mode, 16));
        ASSIGN_OR_RETURN(const std::string value, read_value(index.get_location(position), mode));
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
    ASSIGN_OR_RETURN(const std::string values, table_->read_values());
    EncodedTable next = encode_table(table_->index, values, batch);
    RETURN_IF_ERROR(replace_file(file_system_, table_->path, next.content));
    ASSIGN_OR_RETURN(auto file, file_system_.open_file(table_->path, OpenMode::read_only));
    table_ = std::make_shared<const Table>(table_->path, std::move(file), next.content.size(),
                                           std::move(next.index));
    return {};
  }

  std::unique_ptr<EngineSnapshot> create_snapshot() override {
    const std::scoped_lock lock(mutex_);
    return std::make_unique<MemorySnapshot>(table_);
  }

  Status create_checkpoint(const std::string& directory) override {
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(file_system_.create_directories(directory));
    ASSIGN_OR_RETURN(const std::string values, table_->read_values());
    return replace_file(file_system_, get_table_path(directory),
                        encode_table(table_->index, values, {}).content);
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
