#include "storage/values/value_state.h"

#include <algorithm>

#include "storage/values/record_batch.h"

namespace waybill::storage {
namespace {

// A larger value takes too long on the loop thread.
constexpr std::size_t max_small_value_bytes = 32 * kibibyte;
// More would delay the other keys of a batch, and stay in the thread's memory.
constexpr std::size_t max_batched_value_bytes = 128 * kibibyte;
constexpr std::size_t max_batch_record_bytes = mebibyte;
// A scan reads ahead by half of what it has visited, within these bounds.
constexpr std::size_t min_window_entries = 4;
constexpr std::size_t min_streaming_window_entries = 64;
constexpr std::size_t max_window_entries = 256;
constexpr std::size_t max_window_bytes = 512 * kibibyte;

bool is_large(const ValuePointer& pointer) {
  return std::max(pointer.size, pointer.value_bytes) > max_small_value_bytes;
}

// The key engine needs none of the modes for sizes.
ReadMode get_key_mode(ReadMode mode) {
  if (!needs_only_sizes(mode)) return mode;
  return may_block(mode) ? ReadMode::blocking : ReadMode::memory_only;
}

// Reads by key call no visitor, so they can share it.
AlignedMemory& get_thread_memory() {
  thread_local AlignedMemory memory;
  return memory;
}

// Does not block. Any failure is ErrorCode::unavailable, and the blocking read then reports it.
Status read_cached_value(const ValueState& state, const ValuePointer& pointer,
                         std::string_view delta, std::string_view key, std::string& value) {
  const Result<const ValueFile*> file = find_value_file(state, pointer);
  File* const open_file = file.ok() ? (*file)->find_open_file() : nullptr;
  // An attempt would start a buffered read.
  if (open_file == nullptr || state.has_direct_reads || is_large(pointer)) {
    return Error{ErrorCode::unavailable};
  }
  char* const buffer = get_thread_memory().reserve_bytes(max_small_value_bytes);
  const std::string_view record(buffer, pointer.size);
  if (open_file->read_from_cache(pointer.offset, {buffer, pointer.size}) &&
      (*file)->decode_value(record, pointer, key, value).ok() &&
      apply_pointer_delta(delta, value).ok()) {
    return {};
  }
  return Error{ErrorCode::unavailable};
}

// Collects the entries of a blocking scan from the first pointer on, so that their records are read
// together.
class ScanWindow {
 public:
  ScanWindow(const ValueState& state, ReadMode mode, const Visitor& visitor)
      : state_(state), is_streaming_(mode == ReadMode::streaming), visitor_(visitor) {}

  // Both return false once the visitor or a failure has ended the scan.
  bool add_entry(std::string_view key, std::string_view stored_bytes) {
    const std::optional<ValuePointer> pointer = state_.decode_pointer(stored_bytes);
    if (!pointer && entries_.empty()) return visitor_(key, stored_bytes);
    Entry& entry = entries_.emplace_back(key.size());
    bytes_ += key;
    if (pointer) {
      entry.record_index = records_.add_pointer(*pointer);
      record_bytes_ += pointer->size;
      stored_bytes = ValuePointer::get_delta(stored_bytes);
    }
    entry.value_bytes = stored_bytes.size();
    bytes_ += stored_bytes;
    return !is_full() || visit_entries();
  }

  bool visit_entries() {
    records_.read_records(is_streaming_ || state_.has_direct_reads,
                          {{is_streaming_, &readahead_memory_}});
    std::string_view bytes = bytes_;
    bool is_continued = true;
    for (const Entry& entry : entries_) {
      const std::string_view key = bytes.substr(0, entry.key_bytes);
      std::string_view value = bytes.substr(entry.key_bytes, entry.value_bytes);
      bytes.remove_prefix(key.size() + value.size());
      if (entry.record_index) {
        status_ = records_.decode_value(*entry.record_index, key, value, value_);
        value = value_;
      }
      is_continued = status_.ok() && visitor_(key, value);
      if (!is_continued) break;
    }
    visited_count_ += entries_.size();
    entries_.clear();
    bytes_.clear();
    records_.clear();
    record_bytes_ = 0;
    return is_continued;
  }

  Status take_status() { return std::move(status_); }

 private:
  struct Entry {
    std::size_t key_bytes = 0;
    std::size_t value_bytes = 0;
    std::optional<std::size_t> record_index;
  };

  bool is_full() const {
    const std::size_t min_count = is_streaming_ ? min_streaming_window_entries : min_window_entries;
    return entries_.size() >= std::clamp(visited_count_ / 2, min_count, max_window_entries) ||
           bytes_.size() + record_bytes_ >= max_window_bytes;
  }

  const ValueState& state_;
  bool is_streaming_;
  const Visitor& visitor_;
  std::vector<Entry> entries_;
  // The keys of entries_, each followed by its value, or by its delta if it has a record.
  std::string bytes_;
  AlignedMemory memory_;
  AlignedMemory readahead_memory_;
  RecordBatch records_{state_, memory_};
  std::size_t record_bytes_ = 0;
  std::size_t visited_count_ = 0;
  std::string value_;
  Status status_;
};

class ValueSnapshot final : public EngineSnapshot {
 public:
  explicit ValueSnapshot(std::shared_ptr<const ValueState> state) : state_(std::move(state)) {}

  Result<Value> get(std::string_view key, ReadMode mode, CachePolicy policy) const override {
    ASSIGN_OR_RETURN(Value stored, state_->keys->get(key, mode, policy));
    const std::optional<ValuePointer> pointer = find_pointer(stored);
    if (!pointer) return stored;
    const std::string_view delta = ValuePointer::get_delta(*stored);
    std::string value;
    if (mode == ReadMode::memory_only) {
      RETURN_IF_ERROR(read_cached_value(*state_, *pointer, delta, key, value));
    } else {
      AlignedMemory large_memory;
      RecordBatch batch(*state_, is_large(*pointer) ? large_memory : get_thread_memory());
      const std::size_t index = batch.add_pointer(*pointer);
      batch.read_records(state_->has_direct_reads);
      RETURN_IF_ERROR(batch.decode_value(index, key, delta, value));
    }
    return make_value(std::move(value));
  }

  OptionalValues get_many(std::span<const std::string> keys) const override {
    constexpr std::size_t batch_key_count = 32;
    OptionalValues values = state_->keys->get_many(keys);
    for (std::size_t begin = 0; begin < keys.size(); begin += batch_key_count) {
      const std::size_t count = std::min(batch_key_count, keys.size() - begin);
      follow_pointers(keys.subspan(begin, count), std::span(values).subspan(begin, count));
    }
    return values;
  }

  Status visit_range(const KeyRange& range, Direction direction, ReadMode mode,
                     const Visitor& visitor) const override {
    if (state_->catalog.files.empty()) {
      return state_->keys->visit_range(range, direction, get_key_mode(mode), visitor);
    }
    if (mode == ReadMode::memory_only || needs_only_sizes(mode)) {
      return visit_unbatched(range, direction, mode, visitor);
    }
    ScanWindow window(*state_, mode, visitor);
    bool is_continued = true;
    const auto add_entry = [&](std::string_view key, std::string_view stored_bytes) {
      return is_continued = window.add_entry(key, stored_bytes);
    };
    Status keys_status = state_->keys->visit_range(range, direction, mode, std::ref(add_entry));
    // A failure beyond the end of the visitor's scan is none of that scan.
    return is_continued && window.visit_entries() ? std::move(keys_status) : window.take_status();
  }

 private:
  std::optional<ValuePointer> find_pointer(const Value& stored) const {
    return stored ? state_->decode_pointer(*stored) : std::nullopt;
  }

  // Replaces each pointer in `values` with its value, or with nullopt.
  void follow_pointers(std::span<const std::string> keys,
                       std::span<std::optional<Value>> values) const {
    RecordBatch batch(*state_, get_thread_memory());
    std::vector<std::size_t> key_indexes;
    std::size_t record_bytes = 0;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::optional<ValuePointer> pointer = find_pointer(values[index].value_or(nullptr));
      if (!pointer) continue;
      if (std::max(pointer->size, pointer->value_bytes) > max_batched_value_bytes ||
          record_bytes + pointer->size > max_batch_record_bytes) {
        values[index].reset();
        continue;
      }
      record_bytes += pointer->size;
      batch.add_pointer(*pointer);
      key_indexes.push_back(index);
    }
    batch.read_records(state_->has_direct_reads);
    for (std::size_t record_index = 0; record_index < key_indexes.size(); ++record_index) {
      const std::size_t index = key_indexes[record_index];
      const Value stored = std::exchange(values[index], std::nullopt).value();
      std::string value;
      if (batch.decode_value(record_index, keys[index], ValuePointer::get_delta(*stored), value)
              .ok()) {
        values[index] = make_value(std::move(value));
      }
    }
  }

  Status visit_unbatched(const KeyRange& range, Direction direction, ReadMode mode,
                         const Visitor& visitor) const {
    Status status;
    std::string value;
    const auto visit_entry = [&](std::string_view key, std::string_view stored_bytes) {
      const std::optional<ValuePointer> pointer = state_->decode_pointer(stored_bytes);
      if (!pointer) return visitor(key, stored_bytes);
      if (needs_only_sizes(mode)) {
        value.resize(std::max<std::size_t>(value.size(), pointer->value_bytes));
        return visitor(key, std::string_view(value).substr(0, pointer->value_bytes));
      }
      status =
          read_cached_value(*state_, *pointer, ValuePointer::get_delta(stored_bytes), key, value);
      return status.ok() && visitor(key, value);
    };
    RETURN_IF_ERROR(
        state_->keys->visit_range(range, direction, get_key_mode(mode), std::ref(visit_entry)));
    return status;
  }

  std::shared_ptr<const ValueState> state_;
};

}  // namespace

std::unique_ptr<EngineSnapshot> make_value_snapshot(std::shared_ptr<const ValueState> state) {
  return std::make_unique<ValueSnapshot>(std::move(state));
}

}  // namespace waybill::storage
