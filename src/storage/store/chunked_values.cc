#include "storage/store/chunked_values.h"

#include <algorithm>
#include <deque>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view hidden_prefix = "\xFF\xFF";
constexpr std::string_view chunk_prefix = "\xFF\xFF\x63";
constexpr std::string_view size_prefix = "\xFF\xFF\x73";
// No BSON document or protocol buffer starts like this. Another value that does is chunked too.
constexpr std::string_view marker_prefix = "\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF";
constexpr std::size_t marker_bytes = marker_prefix.size() + sizeof(std::uint64_t);

static_assert(marker_bytes < Compression::min_value_bytes);

bool is_marker(std::string_view value) {
  return value.size() == marker_bytes && value.starts_with(marker_prefix);
}

// Preserves the order of keys, and no result is followed by two zero bytes within another.
std::string escape_key(std::string_view key) {
  std::string escaped(chunk_prefix);
  for (const char byte : key) {
    escaped.push_back(byte);
    if (byte == '\0') escaped.push_back('\1');
  }
  return escaped;
}

std::string make_chunk_key(std::string_view key, std::uint64_t index) {
  std::string chunk_key = escape_key(key).append("\0\0"sv);
  append_big_endian(chunk_key, std::uint32_t(index));
  return chunk_key;
}

std::string make_size_key(std::string_view key) { return std::string(size_prefix).append(key); }

bool is_visible(const KeyRange& range) { return !range.end.empty() && range.end <= hidden_prefix; }

class JoiningSnapshot final : public EngineSnapshot {
 public:
  explicit JoiningSnapshot(std::shared_ptr<Engine> engine)
      : engine_(std::move(engine)), snapshot_(engine_->create_snapshot()) {}

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy policy) const override {
    Result<Value> value = snapshot_->get(key, mode, policy);
    if (!value.ok() || !*value || !is_marker(**value)) return value;
    ASSIGN_OR_RETURN(std::string joined, join_chunks(key, **value, mode));
    return make_value(std::move(joined));
  }

  OptionalValues get_many(std::span<const std::string> keys) const override {
    OptionalValues values = snapshot_->get_many(keys);
    for (std::optional<Value>& value : values) {
      if (value && *value && is_marker(**value)) value.reset();
    }
    return values;
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    if (!is_visible(range)) {
      const KeyRange visible{range.begin, std::string(hidden_prefix)};
      return visible.is_empty() ? Status() : visit_range(visible, direction, mode, visitor);
    }
    Status status;
    const auto visit_joined = [&](std::string_view key, std::string_view value) {
      if (!is_marker(value)) return visitor(key, value);
      Result<std::string> joined = join_chunks(key, value, mode);
      if (!joined.ok()) status = joined.error();
      return status.ok() && visitor(key, *joined);
    };
    RETURN_IF_ERROR(snapshot_->visit_range(range, direction, mode, std::ref(visit_joined)));
    return status;
  }

 private:
  Result<std::string> join_chunks(std::string_view key, std::string_view marker,
                                  ReadMode mode) const {
    if (!may_block(mode)) return Error{ErrorCode::unavailable};
    const auto byte_count = load_big_endian<std::uint64_t>(&marker[marker_prefix.size()]);
    std::string value;
    for (std::uint64_t index = 0; value.size() < byte_count; ++index) {
      ASSIGN_OR_RETURN(const Value chunk, snapshot_->get(make_chunk_key(key, index),
                                                         ReadMode::blocking, CachePolicy::bypass));
      if (!chunk || chunk->size() > byte_count - value.size()) {
        return make_error(ErrorCode::corruption, "the value of 0x{} has no valid chunk {}",
                          to_hex(key), index);
      }
      value.reserve(byte_count);
      value.append(*chunk);
    }
    return value;
  }

  std::shared_ptr<Engine> engine_;
  std::unique_ptr<EngineSnapshot> snapshot_;
};

}  // namespace

std::shared_ptr<const EngineSnapshot> create_owning_snapshot(
    const std::shared_ptr<Engine>& engine) {
  return std::make_shared<JoiningSnapshot>(engine);
}

// Rewrites a batch for as long as it lives.
class ChunkedValues::Split {
 public:
  Split(const Sizes& old_sizes, EngineBatch& batch, std::size_t chunk_bytes)
      : old_sizes_(old_sizes),
        batch_(batch),
        chunk_bytes_(chunk_bytes),
        entry_count_(batch.entries.size()),
        ranges_(std::exchange(batch.removed_ranges, {})) {
    CHECK(batch.entries.empty() || batch.entries.back().key < hidden_prefix,
          "the key 0x{} is reserved", to_hex(batch.entries.back().key));
    std::erase_if(batch.copies, [&](const EngineBatch::Copies& copies) {
      const EngineBatch::Entry& entry = batch.entries[copies.entry_index];
      return needs_chunks(entry.value.value()) || old_sizes_.contains(entry.key);
    });
    for (const KeyRange& range : ranges_) add_removed_range(range);
    for (std::size_t index = 0; index < entry_count_; ++index) split_entry(index);
    batch.entries.insert(batch.entries.end(), chunk_entries_.begin(), chunk_entries_.end());
    batch.entries.insert(batch.entries.end(), size_entries_.begin(), size_entries_.end());
  }
  Split(const Split&) = delete;
  Split& operator=(const Split&) = delete;
  ~Split() {
    batch_.removed_ranges = std::move(ranges_);
    batch_.entries.resize(entry_count_);
    for (const auto& [index, value] : replaced_values_) batch_.entries[index].value = value;
  }

  void update_sizes(Sizes& sizes, std::uint64_t& max_value_bytes) const {
    for (const KeyRange& range : ranges_) {
      auto next = sizes.lower_bound(range.begin);
      while (next != sizes.end() && range.is_below_end(next->first)) next = sizes.erase(next);
    }
    for (const auto& [key, size] : new_sizes_) {
      max_value_bytes = std::max(max_value_bytes, size.byte_count);
      if (size.chunk_count == 0) {
        sizes.erase(std::string(key));
      } else {
        sizes.insert_or_assign(std::string(key), size);
      }
    }
  }

 private:
  std::string_view keep_bytes(std::string bytes) { return buffers_.emplace_back(std::move(bytes)); }

  bool needs_chunks(std::string_view value) const {
    return value.size() > chunk_bytes_ || is_marker(value);
  }

  void add_removed_range(KeyRange range) {
    if (!is_visible(range)) range.end = hidden_prefix;
    const auto first = old_sizes_.lower_bound(range.begin);
    if (first != old_sizes_.end() && first->first < range.end) {
      batch_.removed_ranges.push_back({escape_key(range.begin), escape_key(range.end)});
      batch_.removed_ranges.push_back({make_size_key(range.begin), make_size_key(range.end)});
    }
    batch_.removed_ranges.push_back(std::move(range));
  }

  void split_entry(std::size_t index) {
    auto& [key, value, compression] = batch_.entries[index];
    Size size;
    if (value && !compression.is_compressed() && needs_chunks(*value)) {
      for (; size.byte_count < value->size(); ++size.chunk_count) {
        const std::string_view chunk = value->substr(size.byte_count, chunk_bytes_);
        chunk_entries_.push_back({keep_bytes(make_chunk_key(key, size.chunk_count)), chunk});
        size.byte_count += chunk.size();
      }
      replaced_values_.emplace_back(index, *value);
      std::string marker(marker_prefix);
      append_big_endian(marker, size.byte_count);
      value = keep_bytes(std::move(marker));
    }
    const auto old = old_sizes_.find(key);
    const std::uint64_t old_count = old == old_sizes_.end() ? 0 : old->second.chunk_count;
    if (old_count > size.chunk_count) {
      // Unlike removed keys, a range tells SpaceReclaimer how much it frees.
      batch_.removed_ranges.push_back(
          {make_chunk_key(key, size.chunk_count), make_chunk_key(key, old_count)});
    }
    if (old_count > 0 || size.chunk_count > 0) add_size(key, size);
  }

  void add_size(std::string_view key, const Size& size) {
    new_sizes_.emplace_back(key, size);
    size_entries_.push_back({keep_bytes(make_size_key(key))});
    if (size.chunk_count == 0) return;
    std::string bytes;
    append_big_endian(bytes, size.byte_count);
    append_big_endian(bytes, size.chunk_count);
    size_entries_.back().value = keep_bytes(std::move(bytes));
  }

  const Sizes& old_sizes_;
  EngineBatch& batch_;
  std::size_t chunk_bytes_;
  // These three restore the batch.
  std::size_t entry_count_;
  std::vector<KeyRange> ranges_;
  std::vector<std::pair<std::size_t, std::string_view>> replaced_values_;
  std::vector<EngineBatch::Entry> chunk_entries_;
  std::vector<EngineBatch::Entry> size_entries_;
  std::vector<std::pair<std::string_view, Size>> new_sizes_;
  std::deque<std::string> buffers_;
};

Result<std::shared_ptr<ChunkedValues>> ChunkedValues::load(Engine& engine) {
  auto values = std::make_shared<ChunkedValues>();
  bool is_valid = true;
  const auto add_size = [&](std::string_view key, std::string_view bytes) {
    is_valid = bytes.size() == 2 * sizeof(std::uint64_t);
    if (!is_valid) return false;
    values->sizes_.emplace(key.substr(size_prefix.size()),
                           Size{load_big_endian<std::uint64_t>(bytes.data()),
                                load_big_endian<std::uint64_t>(&bytes[sizeof(std::uint64_t)])});
    return true;
  };
  RETURN_IF_ERROR(engine.create_snapshot()->visit_range(
      make_prefix_range(size_prefix), Direction::ascending, ReadMode::blocking, add_size));
  if (!is_valid) return make_error(ErrorCode::corruption, "a chunked value has no valid size");
  for (const auto& [key, size] : values->sizes_) {
    values->max_value_bytes_ = std::max(values->max_value_bytes_, size.byte_count);
  }
  values->is_empty_ = values->sizes_.empty();
  return values;
}

Status ChunkedValues::write_batch(Engine& engine, EngineBatch& batch, std::size_t chunk_bytes) {
  const Split split(sizes_, batch, chunk_bytes);
  RETURN_IF_ERROR(engine.write(batch));
  const std::scoped_lock lock(mutex_);
  split.update_sizes(sizes_, max_value_bytes_);
  is_empty_ = sizes_.empty();
  return {};
}

std::uint64_t ChunkedValues::bound_value_bytes(const KeyRange& range) const {
  const std::scoped_lock lock(mutex_);
  const auto first = sizes_.lower_bound(range.begin);
  return first != sizes_.end() && range.is_below_end(first->first) ? max_value_bytes_ : 0;
}

std::uint64_t ChunkedValues::find_value_bytes(std::string_view key) const {
  if (is_empty_) return 0;
  const std::scoped_lock lock(mutex_);
  const auto found = sizes_.find(key);
  return found == sizes_.end() ? 0 : found->second.byte_count;
}

}  // namespace waybill::storage
