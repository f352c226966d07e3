#include "storage/values/value_file_engine.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "base/split_mix.h"
#include "storage/disk/write_pacer.h"
#include "storage/values/delta_pointer.h"
#include "storage/values/dictionary.h"

namespace waybill::storage {
namespace {

// Reads by key bypass a page cache that can hold less than this part of the files. See
// journal/miss_path.md.
constexpr std::uint64_t useful_page_cache_divisor = 4;
// After a start, each run_maintenance looks up the samples of this many files.
constexpr std::size_t max_sampled_file_count = 16;
// It also opens this many files, and verifies their sizes.
constexpr std::size_t max_verified_file_count = 256;

std::string_view to_view(const ValuePointer::Bytes& bytes) { return {bytes.data(), bytes.size()}; }

// The writers of one batch: one that compresses values, and one for each dictionary of the values
// that are compressed already.
class Writers {
 public:
  Writers(ValueDirectory& directory, const Catalog& catalog, std::size_t write_bytes)
      : directory_(directory), catalog_(catalog), write_bytes_(write_bytes) {}

  // Call it first, if any value is not compressed.
  void add_plain_writer(std::shared_ptr<const Dictionary> dictionary, bool is_direct) {
    writers_.emplace_back(directory_, ValueFileWriter::Options{std::move(dictionary), FileTier::hot,
                                                               is_direct, write_bytes_});
  }

  ValueFileWriter& select_writer(const Compression& compression) {
    if (!compression.is_compressed()) return writers_.front();
    ValueFileWriter*& of_run = writers_by_run_[compression.dictionary];
    if (of_run != nullptr) return *of_run;
    ValueFileWriter*& writer = writers_by_dictionary_[*compression.dictionary];
    if (writer == nullptr) {
      // Runs hold adjacent keys that no request has read here.
      writer = &writers_.emplace_back(
          directory_,
          ValueFileWriter::Options{intern_dictionary(directory_, catalog_, *compression.dictionary),
                                   FileTier::merged, /*is_direct=*/true, write_bytes_});
    }
    return *(of_run = writer);
  }

  std::deque<ValueFileWriter>& get_writers() { return writers_; }

 private:
  ValueDirectory& directory_;
  const Catalog& catalog_;
  std::size_t write_bytes_;
  std::deque<ValueFileWriter> writers_;
  std::map<std::string_view, ValueFileWriter*> writers_by_dictionary_;
  // By the address of a run's dictionary, which saves comparing its bytes for each value.
  absl::flat_hash_map<const std::string_view*, ValueFileWriter*> writers_by_run_;
};

}  // namespace

// What one write adds to its batch. It outlasts a failure of the key engine, which may have
// committed it.
class ValueFileEngine::Commit {
 public:
  Commit(ValueDirectory& directory, Catalog previous, std::uint64_t pointer_tag)
      : directory_(directory), catalog_(std::move(previous)) {
    catalog_.pointer_tag = pointer_tag;
  }

  // Call it before write_values.
  void choose_deltas(const EngineBatch& batch, const ValueState& state,
                     std::span<const FileNumber> victims) {
    for (const auto& [entry_index, copies] : batch.copies) {
      const EngineBatch::Entry& entry = batch.entries[entry_index];
      if (!is_separated(entry) || entry.compression.is_compressed()) continue;
      std::optional<std::string> pointer =
          make_delta_pointer(state, entry.key, entry.value.value(), copies, victims);
      if (pointer) delta_pointers_.emplace(entry.key, *std::move(pointer));
    }
  }

  // After a failure, no file remains.
  Status write_values(const EngineBatch& batch, bool is_direct) {
    std::vector<std::string_view> values;
    for (const EngineBatch::Entry& entry : batch.entries) {
      if (is_separated(entry) && !entry.compression.is_compressed()) values.push_back(*entry.value);
    }
    WritePacer pacer(batch, directory_.get_options().may_sleep);
    Writers writers(directory_, catalog_,
                    pacer.is_paced() ? WritePacer::paced_write_bytes : value_burst_bytes);
    if (!values.empty())
      writers.add_plain_writer(choose_dictionary(directory_, catalog_, values), is_direct);
    Status written = write_entries(batch, writers, pacer);
    for (ValueFileWriter& writer : writers.get_writers()) {
      if (written.ok()) written = writer.finish_file();
    }
    for (ValueFileWriter& writer : writers.get_writers()) {
      if (!written.ok()) writer.remove_files();
      add_files(writer.get_files());
    }
    return written;
  }

  void add_relocation(const Relocation& relocation) {
    for (const auto& [key, pointer] : relocation.list_moves()) {
      moves_.emplace_back(key, pointer.encode(catalog_.pointer_tag));
    }
    add_files(relocation.get_files());
    for (const FileNumber number : relocation.get_victims()) catalog_.files.erase(number);
  }

  void finish_catalog(const Catalog& previous, ConversionProgress conversion) {
    catalog_.conversion = std::move(conversion);
    catalog_changes_ = catalog_.encode_changes(previous, added_files_);
  }

  // Returns the batch for the key engine.
  EngineBatch translate_batch(const EngineBatch& batch) const {
    EngineBatch result{.removed_ranges = batch.removed_ranges, .hints = batch.hints};
    std::vector<EngineBatch::Entry>& entries = result.entries;
    entries.reserve(batch.entries.size() + moves_.size() + catalog_changes_.size());
    auto move = moves_.begin();
    const auto add_moves_before = [&](std::string_view key) {
      for (; move != moves_.end() && move->first < key; ++move) {
        entries.push_back({move->first, to_view(move->second)});
      }
    };
    std::size_t pointer_count = 0;
    for (const EngineBatch::Entry& entry : batch.entries) {
      add_moves_before(entry.key);
      entries.push_back({entry.key, entry.value});
      if (is_separated(entry)) entries.back().value = to_view(pointers_.at(pointer_count++));
      if (const std::string* pointer = find_delta_pointer(entry.key))
        entries.back().value = *pointer;
    }
    CHECK(pointer_count == pointers_.size(), "a repeated batch has {} large values, expected {}",
          pointer_count, pointers_.size());
    add_moves_before(first_catalog_key);
    for (const auto& [key, value] : catalog_changes_) entries.push_back({key, value});
    return result;
  }

  // `key_batch` is the result of translate_batch.
  void update_estimates(GarbageEstimator& estimator, const EngineBatch& key_batch) const {
    estimator.record_batch(key_batch, catalog_.pointer_tag);
    for (const auto& [file, sample] : added_files_) {
      std::vector<SizedKey> keys = *decode_sized_keys(sample);
      std::erase_if(keys, [&](const SizedKey& sampled) {
        return find_file_number(key_batch, sampled.key) != file->id.number;
      });
      estimator.add_file(*file, keys);
    }
  }

  bool has_added_files() const { return !added_files_.empty(); }
  Catalog take_catalog() { return std::move(catalog_); }

 private:
  const std::string* find_delta_pointer(std::string_view key) const {
    const auto found = delta_pointers_.find(key);
    return found == delta_pointers_.end() ? nullptr : &found->second;
  }

  // True if the entry gets a record.
  bool is_separated(const EngineBatch::Entry& entry) const {
    if (entry.compression.is_compressed()) {
      CHECK(catalog_.pointer_tag != 0, "a compressed value precedes enable_files");
      return true;
    }
    if (find_delta_pointer(entry.key) != nullptr) return false;
    return catalog_.pointer_tag != 0 && entry.value &&
           belongs_in_file(directory_.get_options(), catalog_.pointer_tag, entry.key, *entry.value);
  }

  Status write_entries(const EngineBatch& batch, Writers& writers, WritePacer& pacer) {
    for (const EngineBatch::Entry& entry : batch.entries) {
      if (!is_separated(entry)) continue;
      ValueFileWriter& writer = writers.select_writer(entry.compression);
      const bool is_observed = batch.observe_block && !entry.compression.is_compressed();
      std::string block;
      ASSIGN_OR_RETURN(const ValuePointer pointer,
                       writer.add_value(entry.key, *entry.value, entry.compression,
                                        is_observed ? &block : nullptr));
      if (is_observed) {
        batch.observe_block(&entry - batch.entries.data(), std::move(block),
                            share_bytes(writer.get_dictionary()));
      }
      pointers_.push_back(pointer.encode(catalog_.pointer_tag));
      pacer.count_entry(entry);
    }
    return {};
  }

  void add_files(const std::vector<WrittenFile>& files) {
    for (const WrittenFile& written : files) {
      catalog_.files.emplace(written.file->id.number, written.file);
      added_files_.push_back(written);
    }
  }

  // Returns zero unless `key_batch` has a pointer for `key`.
  FileNumber find_file_number(const EngineBatch& key_batch, std::string_view key) const {
    const auto entry =
        std::ranges::lower_bound(key_batch.entries, key, {}, &EngineBatch::Entry::key);
    if (entry == key_batch.entries.end() || entry->key != key) return 0;
    return ValuePointer::decode(catalog_.pointer_tag, entry->value.value_or(""))
        .value_or(ValuePointer())
        .file_number;
  }

  ValueDirectory& directory_;
  Catalog catalog_;
  Catalog::Changes catalog_changes_;
  std::vector<WrittenFile> added_files_;
  // One for each separated entry of the batch.
  std::vector<ValuePointer::Bytes> pointers_;
  std::map<std::string, std::string, std::less<>> delta_pointers_;
  // The relocation owns the keys, none of which the batch changes.
  std::vector<std::pair<std::string_view, ValuePointer::Bytes>> moves_;
};

ValueFileEngine::ValueFileEngine(FileSystem& file_system, const std::string& directory,
                                 const EngineResources& resources, const ValueFileOptions& options)
    : directory_(file_system, directory, resources, options), estimator_(options) {}

ValueFileEngine::~ValueFileEngine() = default;

Result<std::unique_ptr<ValueFileEngine>> ValueFileEngine::open(
    FileSystem& file_system, const std::string& directory, const EngineFactory& key_engine_factory,
    const EngineResources& resources, const ValueFileOptions& options) {
  std::unique_ptr<ValueFileEngine> engine(
      new ValueFileEngine(file_system, directory, resources, options));
  EngineResources key_resources = resources;
  if (resources.check_earlier_state) {
    // A collection may have deleted files of the earlier state, and no log holds their values.
    key_resources.check_earlier_state = [&](const EngineSnapshot& keys) -> Status {
      ASSIGN_OR_RETURN(const Catalog catalog, Catalog::load(engine->directory_, keys));
      ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
      RETURN_IF_ERROR(catalog.check_files_exist(engine->directory_, names));
      return resources.check_earlier_state(keys);
    };
  }
  ASSIGN_OR_RETURN(engine->key_engine_, key_engine_factory.open_engine(directory, key_resources));
  ASSIGN_OR_RETURN(Catalog catalog,
                   Catalog::load(engine->directory_, *engine->key_engine_->create_snapshot()));
  engine->pointer_tag_ = catalog.pointer_tag;
  engine->conversion_ = catalog.conversion;
  engine->state_ = engine->make_state(std::move(catalog));
  RETURN_IF_ERROR(engine->remove_unlisted_files());
  return engine;
}

Status ValueFileEngine::remove_unlisted_files() {
  const Catalog& catalog = state_->catalog;
  if (const auto dictionary = catalog.find_newest_dictionary()) {
    directory_.reserve_number(dictionary->number);
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   directory_.get_file_system().list_directory(directory_.get_path()));
  if (!catalog.files.empty()) directory_.reserve_number(catalog.files.rbegin()->first);
  // The state may then be older than the one that the unlisted files belong to.
  damage_ = catalog.check_files_exist(directory_, names);
  for (const std::string& name : names) {
    const std::optional<ValueFileId> id = ValueFileId::parse_name(name);
    if (!id) continue;
    directory_.reserve_number(id->number);
    const auto listed = catalog.files.find(id->number);
    if (listed != catalog.files.end() && listed->second->id.salt == id->salt) continue;
    // It only takes space, and the next start tries again.
    if (damage_.ok()) std::ignore = directory_.remove_file(*id);
  }
  return {};
}

void ValueFileEngine::enable_files() {
  if (!has_enabled_files()) pointer_tag_ = SplitMix64(directory_.get_options().random_seed)() | 1;
}

std::shared_ptr<const ValueState> ValueFileEngine::get_state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

std::shared_ptr<const ValueState> ValueFileEngine::make_state(Catalog catalog) const {
  const bool has_direct_reads = directory_.get_resources().page_cache_bytes <
                                catalog.sum_file_bytes() / useful_page_cache_divisor;
  return std::make_shared<const ValueState>(directory_, key_engine_->create_snapshot(),
                                            std::move(catalog), has_direct_reads);
}

Status ValueFileEngine::write(const EngineBatch& batch) {
  CHECK(batch.entries.empty() || batch.entries.back().key < first_catalog_key,
        "the key 0x{} is reserved", to_hex(batch.entries.back().key));
  for (const KeyRange& range : batch.removed_ranges) {
    CHECK(!range.end.empty() && range.end <= first_catalog_key,
          "a removed range that ends at 0x{} has reserved keys", to_hex(range.end));
  }
  const bool is_repeated = commit_ != nullptr;
  if (!is_repeated) {
    ASSIGN_OR_RETURN(commit_, prepare_commit(batch));
  }
  const EngineBatch key_batch = commit_->translate_batch(batch);
  if (!is_repeated) {
    const std::scoped_lock lock(mutex_);
    commit_->update_estimates(estimator_, key_batch);
    if (relocation_phase_ == RelocationPhase::committing) {
      for (const FileNumber number : relocation_->get_victims()) estimator_.remove_file(number);
    }
  }
  if (commit_->has_added_files()) {
    RETURN_IF_ERROR(directory_.get_file_system().sync_directory(directory_.get_path()));
  }
  RETURN_IF_ERROR(key_engine_->write(key_batch));
  publish_commit(batch);
  return {};
}

Result<std::unique_ptr<ValueFileEngine::Commit>> ValueFileEngine::prepare_commit(
    const EngineBatch& batch) {
  const std::shared_ptr<const ValueState> state = get_state();
  auto commit = std::make_unique<Commit>(directory_, state->catalog, pointer_tag_);
  if (!batch.copies.empty()) commit->choose_deltas(batch, *state, begin_deltas());
  Status written =
      commit->write_values(batch, state->has_direct_reads || !batch.hints.is_read_expected);
  const std::scoped_lock lock(mutex_);
  if (!written.ok()) {
    is_writing_deltas_ = is_relocation_waiting_ = false;
    return std::move(written).error();
  }
  ConversionProgress conversion = conversion_;
  if (relocation_phase_ == RelocationPhase::finished) {
    relocation_phase_ = RelocationPhase::committing;
    relocation_->record_batch(batch);
    commit->add_relocation(*relocation_);
    if (relocation_->get_cursor()) conversion = {*relocation_->get_cursor(), true};
  }
  commit->finish_catalog(state->catalog, std::move(conversion));
  return commit;
}

// Returns the files that the write's deltas must not name.
std::vector<FileNumber> ValueFileEngine::begin_deltas() {
  const std::scoped_lock lock(mutex_);
  is_writing_deltas_ = true;
  return relocation_ ? relocation_->get_victims() : std::vector<FileNumber>();
}

void ValueFileEngine::publish_commit(const EngineBatch& batch) {
  // These two are destroyed after the lock is released.
  std::shared_ptr<const ValueState> state = make_state(commit_->take_catalog());
  std::unique_ptr<Relocation> committed;
  commit_.reset();
  const std::scoped_lock lock(mutex_);
  record_earlier_state(relocation_phase_ == RelocationPhase::committing);
  if (relocation_phase_ == RelocationPhase::committing) {
    committed = std::move(relocation_);
    relocation_phase_ = RelocationPhase::running;
    for (const FileNumber number : committed->get_victims()) {
      retired_files_.push_back(state_->catalog.files.at(number));
    }
    collected_file_count_ += committed->get_victims().size();
    for (const WrittenFile& written : committed->get_files()) {
      relocated_bytes_ += written.file->file_bytes;
    }
    if (committed->get_cursor()) conversion_ = state->catalog.conversion;
  } else if (relocation_) {
    relocation_->record_batch(batch);
  }
  is_writing_deltas_ = is_relocation_waiting_ = false;
  std::swap(state_, state);
}

std::unique_ptr<EngineSnapshot> ValueFileEngine::create_snapshot() {
  return make_value_snapshot(get_state());
}

Status ValueFileEngine::create_checkpoint(const std::string& directory) {
  CHECK(!commit_, "a checkpoint follows a failed write");
  RETURN_IF_ERROR(key_engine_->create_checkpoint(directory));
  const std::shared_ptr<const ValueState> state = get_state();
  if (state->catalog.files.empty()) return {};
  for (const auto& file : state->catalog.files | std::views::values) {
    RETURN_IF_ERROR(directory_.link_file(file->id, directory));
  }
  return directory_.get_file_system().sync_directory(directory);
}

std::vector<EngineFile> ValueFileEngine::list_files() {
  std::vector<EngineFile> files = key_engine_->list_files();
  const std::shared_ptr<const ValueState> state = get_state();
  for (const auto& file : state->catalog.files | std::views::values) {
    files.push_back({file->id.format_name(), file->file_bytes});
  }
  return files;
}

Duration ValueFileEngine::get_read_stall() const {
  return std::max(key_engine_->get_read_stall(), directory_.get_read_stall_timer().get_stall());
}

EngineStatistics ValueFileEngine::run_maintenance(bool is_disk_full) {
  EngineStatistics statistics = key_engine_->run_maintenance(is_disk_full);
  verify_file_sizes();
  // The estimates already reflect a failed write, and state_ does not.
  if (!commit_) load_samples();
  const std::scoped_lock lock(mutex_);
  compact_converted_keys(statistics.is_requested_compaction_pending);
  estimator_.advance_time();
  statistics.file_bytes += state_->catalog.sum_file_bytes();
  for (const auto& file : retired_files_) statistics.retired_bytes += file->file_bytes;
  return statistics;
}

void ValueFileEngine::request_full_compaction() {
  key_engine_->request_full_compaction();
  const std::scoped_lock lock(mutex_);
  const auto& files = state_->catalog.files;
  if (!files.empty()) estimator_.request_collection(files.rbegin()->first);
}

Status ValueFileEngine::take_background_damage() {
  RETURN_IF_ERROR(key_engine_->take_background_damage());
  const std::scoped_lock lock(damage_mutex_);
  return std::exchange(damage_, {});
}

// Finds a truncated file long before the scrub would.
void ValueFileEngine::verify_file_sizes() {
  const std::shared_ptr<const ValueState> state = get_state();
  const auto& files = state->catalog.files;
  auto next = files.lower_bound(next_verified_number_);
  for (std::size_t count = 0; count < max_verified_file_count && next != files.end();
       ++count, ++next) {
    next_verified_number_ = next->first + 1;
    Status verified = next->second->verify_size(directory_);
    if (verified.ok() || verified.error().code != ErrorCode::corruption) continue;
    const std::scoped_lock lock(damage_mutex_);
    damage_ = std::move(verified);
  }
}

// A file whose sample cannot be read is not collected until it can. The scrub reports the damage.
void ValueFileEngine::load_samples() {
  const std::shared_ptr<const ValueState> state = get_state();
  const auto load_sample = [&](const ValueFile& file) -> Status {
    const auto get_value = [&](std::string_view key) {
      return state->keys->get(key, ReadMode::blocking, CachePolicy::bypass);
    };
    ASSIGN_OR_RETURN(const Value bytes, get_value(Catalog::make_sample_key(file.id.number)));
    if (!bytes) return Error{ErrorCode::corruption};
    ASSIGN_OR_RETURN(const std::vector<SizedKey> sample, decode_sized_keys(*bytes));
    std::vector<SizedKey> live_sample;
    for (const SizedKey& sampled : sample) {
      ASSIGN_OR_RETURN(const Value stored, get_value(sampled.key));
      const std::optional<ValuePointer> pointer = state->decode_pointer(stored ? *stored : "");
      if (pointer && pointer->file_number == file.id.number) live_sample.push_back(sampled);
    }
    const std::scoped_lock lock(mutex_);
    estimator_.add_file(file, live_sample);
    return {};
  };
  std::size_t file_count = 0;
  const auto& files = state->catalog.files;
  for (auto next = files.lower_bound(std::exchange(next_sampled_number_, 0)); next != files.end();
       ++next) {
    if (const std::scoped_lock lock(mutex_); estimator_.has_file(next->first)) continue;
    if (++file_count > max_sampled_file_count) {
      next_sampled_number_ = next->first;
      break;
    }
    std::ignore = load_sample(*next->second);
  }
}

// Pointers are too small to start the compactions that would drop the values beneath them.
// Requires mutex_.
void ValueFileEngine::compact_converted_keys(bool is_compacting) {
  if (!conversion_.needs_compaction || is_compacting) return;
  if (compacted_end_ == conversion_.cursor) {
    conversion_.needs_compaction = false;
    return;
  }
  key_engine_->request_compaction(
      {std::exchange(compacted_end_, conversion_.cursor), conversion_.cursor});
}

std::uint64_t ValueFileEngine::get_excess_cache_bytes() const {
  return key_engine_->get_excess_cache_bytes() + memory_bytes_;
}

void ValueFileEngine::stop_background_work() {
  key_engine_->stop_background_work();
  const std::scoped_lock lock(step_mutex_);
  is_stopped_ = true;
}

ValueFileStatistics ValueFileEngine::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return {.file_count = state_->catalog.files.size(),
          .file_bytes = state_->catalog.sum_file_bytes(),
          .garbage_bytes = estimator_.sum_garbage_bytes(),
          .relocated_bytes = relocated_bytes_,
          .collected_file_count = collected_file_count_,
          .is_converting = has_enabled_files() &&
                           (!conversion_.is_scan_finished() || conversion_.needs_compaction)};
}

}  // namespace waybill::storage
