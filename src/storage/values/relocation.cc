#include "storage/values/relocation.h"

#include <algorithm>

#include "storage/values/dictionary.h"
#include "storage/values/record_batch.h"

namespace waybill::storage {
namespace {

// Its elements of keys_ and pointers_, and those of the batch that commits it.
constexpr std::uint64_t key_overhead_bytes = 64;
// A longer key keeps its value. Compactions rewrite the key anyway, and samples hold keys in
// memory.
constexpr std::size_t max_key_bytes = 512;
// A step ends at either limit, so that it delays a stop little and the I/O budget can pace it.
constexpr std::size_t max_step_key_count = 256;
constexpr std::uint64_t max_step_bytes = 2 * value_burst_bytes;
// A conversion scans this many times the size of a file. Each one costs a write-back.
constexpr std::uint64_t converted_file_count = 8;

std::uint64_t get_step_bytes(const ValueFileOptions& options) {
  return std::min<std::uint64_t>(max_step_bytes, options.max_file_bytes);
}

}  // namespace

bool belongs_in_file(const ValueFileOptions& options, std::uint64_t pointer_tag,
                     std::string_view key, std::string_view value) {
  // The metadata is read from states whose files may be gone.
  if (key.empty()) return false;
  if (value.size() >= options.min_value_bytes && key.size() <= max_key_bytes && key[0] != '\0' &&
      options.startup_key_tags.find(key[0]) == std::string_view::npos) {
    return true;
  }
  return ValuePointer::decode(pointer_tag, value).has_value();
}

std::uint64_t Relocation::bound_memory_bytes(const ValueFileProperties& victim) {
  return victim.index_bytes + victim.record_count * key_overhead_bytes;
}

Relocation::Relocation(ValueDirectory& directory, std::vector<FileNumber> victims, FileTier tier,
                       bool keeps_dictionary)
    : directory_(directory),
      victims_(std::move(victims)),
      tier_(tier),
      keeps_dictionary_(keeps_dictionary) {
  CHECK(!victims_.empty());
  std::ranges::sort(victims_);
}

Relocation::Relocation(ValueDirectory& directory, std::string cursor)
    : directory_(directory), cursor_(std::move(cursor)) {}

Result<std::uint64_t> Relocation::gather_keys(const ValueState& state) {
  CHECK(is_gathering_);
  return cursor_ ? gather_unconverted_keys(state) : gather_victim_keys(state);
}

Result<std::uint64_t> Relocation::gather_victim_keys(const ValueState& state) {
  const ValueFile& victim = *state.catalog.files.at(victims_[key_buffers_.size()]);
  ASSIGN_OR_RETURN(std::string index, victim.read_index(directory_));
  ASSIGN_OR_RETURN(const std::vector<SizedKey> records,
                   decode_sized_keys(key_buffers_.emplace_back(std::move(index))));
  const auto previous_count = std::ptrdiff_t(keys_.size());
  for (const SizedKey& record : records) keys_.push_back(record.key);
  std::ranges::inplace_merge(keys_, keys_.begin() + previous_count);
  keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
  memory_bytes_ += bound_memory_bytes(victim);
  is_gathering_ = key_buffers_.size() < victims_.size();
  return victim.index_bytes;
}

Result<std::uint64_t> Relocation::gather_unconverted_keys(const ValueState& state) {
  const ValueFileOptions& options = directory_.get_options();
  std::uint64_t step_bytes = 0;
  std::vector<std::string> sampled_values;
  std::string next_cursor(first_catalog_key);
  const auto add_entry = [&](std::string_view key, std::string_view bytes) {
    if (step_bytes >= get_step_bytes(options)) {
      next_cursor = key;
      return false;
    }
    step_bytes += key.size() + bytes.size();
    if (state.decode_pointer(bytes) || !belongs_in_file(options, 0, key, bytes)) return true;
    keys_.push_back(key_buffers_.emplace_back(key));
    memory_bytes_ += sizeof(std::string) + key.size() + key_overhead_bytes;
    if (!dictionary_) sampled_values.emplace_back(bytes);
    return true;
  };
  RETURN_IF_ERROR(state.keys->visit_range({*cursor_, next_cursor}, Direction::ascending,
                                          ReadMode::streaming, add_entry));
  if (!sampled_values.empty()) {
    const std::vector<std::string_view> values(sampled_values.begin(), sampled_values.end());
    dictionary_ = choose_dictionary(directory_, state.catalog, values);
  }
  cursor_ = std::move(next_cursor);
  scanned_bytes_ += step_bytes;
  is_gathering_ = *cursor_ != first_catalog_key &&
                  scanned_bytes_ < converted_file_count * options.max_file_bytes &&
                  memory_bytes_ < options.relocation_memory_bytes;
  return step_bytes;
}

void Relocation::start_copying(std::shared_ptr<const ValueState> state) {
  CHECK(!is_gathering_ && !writer_);
  state_ = std::move(state);
  pointers_.resize(keys_.size());
  is_changed_.resize(keys_.size());
  if (!dictionary_ && keeps_dictionary_)
    dictionary_ = find_main_dictionary(state_->catalog, victims_);
  if (!dictionary_) dictionary_ = state_->catalog.find_newest_dictionary();
  writer_.emplace(directory_, ValueFileWriter::Options{.dictionary = dictionary_,
                                                       .tier = tier_,
                                                       .is_direct = state_->has_direct_reads});
}

void Relocation::record_batch(const EngineBatch& batch) {
  // The state that start_copying takes will have the batch.
  if (is_changed_.empty()) return;
  for (const KeyRange& range : batch.removed_ranges) {
    for (auto key = std::ranges::lower_bound(keys_, std::string_view(range.begin));
         key != keys_.end() && range.is_below_end(*key); ++key) {
      is_changed_[key - keys_.begin()] = true;
    }
  }
  auto key = keys_.begin();
  for (const EngineBatch::Entry& entry : batch.entries) {
    if (*key < entry.key) key = std::lower_bound(key, keys_.end(), entry.key);
    if (key == keys_.end()) break;
    if (*key == entry.key) is_changed_[key - keys_.begin()] = true;
  }
}

Result<std::vector<Relocation::StoredValue>> Relocation::find_live_values() {
  const ValueFileOptions& options = directory_.get_options();
  const std::size_t end_index = std::min(keys_.size(), next_key_index_ + max_step_key_count);
  std::vector<StoredValue> values;
  for (std::uint64_t byte_count = 0;
       next_key_index_ < end_index && byte_count < get_step_bytes(options); ++next_key_index_) {
    const std::string_view key = keys_[next_key_index_];
    // The next key is often in the same block.
    ASSIGN_OR_RETURN(Value stored, state_->keys->get(key, ReadMode::blocking, CachePolicy::keep));
    if (!stored) continue;
    const std::optional<ValuePointer> pointer = state_->decode_pointer(*stored);
    if (pointer ? !std::ranges::binary_search(victims_, pointer->file_number)
                : !cursor_ || !belongs_in_file(options, 0, key, *stored)) {
      continue;
    }
    byte_count += pointer ? pointer->size : stored->size();
    values.push_back({next_key_index_, std::move(stored)});
  }
  return values;
}

// `record_index` is that of `stored` in `records`.
Result<ValuePointer> Relocation::copy_record(RecordBatch& records, std::size_t record_index,
                                             const StoredValue& stored) {
  const std::string_view key = keys_[stored.key_index];
  const std::string_view delta = ValuePointer::get_delta(*stored.bytes);
  ASSIGN_OR_RETURN(const auto source, records.get_record(record_index));
  const auto& [record, file] = source;
  if (!delta.empty() || file->get_dictionary() != dictionary_) {
    std::string value;
    RETURN_IF_ERROR(records.decode_value(record_index, key, delta, value));
    return writer_->add_value(key, value);
  }
  const std::uint32_t offset = state_->decode_pointer(*stored.bytes).value().offset;
  RETURN_IF_ERROR(verify_record(record, {file->id, offset, key}));
  const auto [block, value_bytes] = get_record_content(record);
  const std::string_view dictionary = dictionary_ ? std::string_view(dictionary_->bytes) : "";
  return writer_->add_value(key, block, {&dictionary, value_bytes});
}

Result<std::uint64_t> Relocation::copy_values() {
  CHECK(is_copying());
  ASSIGN_OR_RETURN(const std::vector<StoredValue> values, find_live_values());
  RecordBatch records(*state_, read_memory_);
  if (!cursor_) {
    for (const StoredValue& stored : values) {
      records.add_pointer(state_->decode_pointer(*stored.bytes).value());
    }
    records.read_records(/*is_direct=*/true);
  }
  std::uint64_t written_bytes = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const auto& [key_index, bytes] = values[index];
    ASSIGN_OR_RETURN(pointers_[key_index], cursor_ ? writer_->add_value(keys_[key_index], *bytes)
                                                   : copy_record(records, index, values[index]));
    written_bytes += pointers_[key_index].size;
  }
  if (next_key_index_ == keys_.size()) {
    RETURN_IF_ERROR(writer_->finish_file());
    state_.reset();
  }
  // It has read about as much as it has written.
  return 2 * written_bytes;
}

std::vector<Relocation::Move> Relocation::list_moves() const {
  CHECK(writer_ && !is_copying());
  std::vector<Move> moves;
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    if (pointers_[index].file_number != 0 && !is_changed_[index]) {
      moves.push_back({keys_[index], pointers_[index]});
    }
  }
  return moves;
}

void Relocation::remove_files() {
  if (writer_) writer_->remove_files();
}

}  // namespace waybill::storage
