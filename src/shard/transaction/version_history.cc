#include "shard/transaction/version_history.h"

#include <algorithm>
#include <ranges>

#include "messages/transaction_methods.h"
#include "runtime/executor.h"
#include "shard/index/index_entry.h"
#include "shard/state/index_runs.h"
#include "storage/store/sorted_run.h"

namespace waybill::shard {
namespace {

constexpr Duration eviction_interval = 250ms;
// An undo is kept for a scan's next batch, or for a transaction's next scan.
constexpr Duration undo_idle_timeout = 1s;
constexpr std::size_t max_undo_count = 256;
// The most versions and index entries that one call visits.
constexpr std::uint64_t max_visited_count = 2048;
// Of a Version, its allocations and its slot in the hash table.
constexpr std::size_t version_overhead_bytes = 192;
// Of one of Version::removal_hashes and its slot in the hash table.
constexpr std::size_t removal_overhead_bytes = 40;

Error make_uncertain_error() {
  Error error = make_error(ErrorCode::snapshot_unavailable,
                           "a document was written at about the time when the transaction began, "
                           "on a shard that it had not contacted yet; retry the transaction");
  error.detail = messages::uncertain_detail;
  return error;
}

// For a version after the snapshot's time.
Status check_origin(const messages::SnapshotContext& snapshot,
                    const VersionHistory::CommitOrigin& origin) {
  const HybridTime uncertain_time{snapshot.uncertain_time()};
  const bool is_uncertain =
      origin.coordinator_shard_id == 0
          ? origin.time <= uncertain_time
          : origin.prepare_time <= uncertain_time &&
                std::ranges::count(snapshot.opened_shard_ids(), origin.coordinator_shard_id) == 0;
  return is_uncertain ? make_uncertain_error() : Status();
}

std::string serialize_intervals(std::span<const KeyInterval> intervals) {
  std::string bytes;
  for (const auto& [min, max] : intervals)
    bytes += fmt::format("{} {} {}{}", min.size(), max.size(), min, max);
  return bytes;
}

std::size_t get_document_key_size(std::string_view storage_key) {
  // The byte of the layout precedes the document key.
  return split_key(document_tag, storage_key).suffix.size() - 1;
}

// `entries` are the Mutation::index_entries of the document with `storage_key`.
std::vector<std::uint64_t> hash_removed_unique_keys(const Schema& schema,
                                                    std::string_view storage_key,
                                                    std::string_view entries) {
  const std::span<const Index> indexes = schema.indexes.get_indexes();
  std::vector<std::uint64_t> hashes;
  if (std::ranges::none_of(indexes, &Index::is_unique)) return hashes;
  const std::size_t document_key_size = get_document_key_size(storage_key);
  while (!entries.empty()) {
    const storage::SortedRun::Entry entry = storage::SortedRun::load_entry(entries.data());
    entries.remove_prefix(storage::SortedRun::get_encoded_size(entry));
    if (!entry.is_removal()) continue;
    const auto id = load_big_endian<std::uint64_t>(entry.key.data() + schema.indexes_prefix.size());
    const auto index = std::ranges::lower_bound(indexes, id, {}, &Index::get_id);
    if (index != indexes.end() && index->get_id() == id && !index->is_unique()) continue;
    hashes.push_back(compute_checksum(entry.key.substr(0, entry.key.size() - document_key_size)));
  }
  return hashes;
}

bool have_same_keys(const CollectionRecord& left, const CollectionRecord& right) {
  return left.metadata().key_version() == right.metadata().key_version() &&
         left.has_current_keys() == right.has_current_keys() &&
         left.lost_ranges().SerializeAsString() == right.lost_ranges().SerializeAsString();
}

bool have_same_schema(const CollectionRecord& left, const CollectionRecord& right) {
  return have_same_keys(left, right) &&
         left.metadata().index_version() == right.metadata().index_version() &&
         left.building_index_ids_size() == right.building_index_ids_size();
}

}  // namespace

void VersionHistory::keep_recording() {
  use_time_ = context_.runtime.get_scheduler().get_recent_time();
  if (std::exchange(is_recording_, true)) return;
  horizon_ = context_.replica.get_applied_time();
  tasks_.spawn(run_eviction(), WorkClass::maintenance);
}

void VersionHistory::clear() {
  tasks_.cancel_all();
  if (!std::exchange(is_recording_, false)) return;
  first_number_ = get_end_number();
  byte_count_ = 0;
  catalog_events_.clear();
  destroy_in_background(
      context_.runtime,
      std::tuple(std::exchange(versions_, {}), std::exchange(last_numbers_, {}),
                 std::exchange(last_removal_numbers_, {}), std::exchange(undos_, {})));
}

Status VersionHistory::record_entry(std::span<const Mutation> mutations, HybridTime entry_time,
                                    CommitOrigin origin) {
  const MonotonicTime now = context_.runtime.get_scheduler().get_recent_time();
  const Version common{.origin = origin, .entry_time = entry_time, .record_time = now};
  // A write logs its index entries directly before its document.
  std::size_t first_entry_index = 0;
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    const Mutation& mutation = mutations[index];
    if (is_index_change(mutation)) continue;
    if (!mutation.change_record.empty() && mutation.key.starts_with(document_tag)) {
      record_document(mutations.subspan(first_entry_index, index - first_entry_index), mutation,
                      common);
    } else if (mutation.key.starts_with(collection_tag)) {
      RETURN_IF_ERROR(record_collection(mutation, {.time = entry_time, .record_time = now}));
    } else if (mutation.kind == MutationKind::put_uncached &&
               mutation.key.starts_with(owned_interval_tag)) {
      record_ownership(mutation, {.time = entry_time, .record_time = now});
    }
    first_entry_index = index + 1;
  }
  while (byte_count_ > get_max_bytes()) evict_first_version();
  return {};
}

std::uint64_t VersionHistory::get_max_bytes() const {
  return std::max(context_.store.get_cache_bytes() / 8, context_.options.min_version_history_bytes);
}

// The documents are shared with the versions.
std::uint64_t VersionHistory::sum_undo_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [key, undo] : undos_) byte_count += key.second.size() + undo.key_bytes;
  return byte_count;
}

std::size_t VersionHistory::Version::get_byte_count() const {
  return version_overhead_bytes + key.size() + (previous_value ? previous_value->size() : 0) +
         (index_entries ? index_entries->size() : 0) +
         removal_hashes.size() * removal_overhead_bytes;
}

void VersionHistory::record_document(std::span<const Mutation> index_entries,
                                     const Mutation& mutation, Version version) {
  version.key = mutation.key;
  version.previous_value = mutation.old_document;
  version.index_entries =
      mutation.index_entries ? mutation.index_entries : pack_index_entries(index_entries);
  const Collection* const collection =
      version.previous_value && version.index_entries
          ? context_.catalog.find_collection(split_key(document_tag, mutation.key).incarnation)
          : nullptr;
  if (collection != nullptr) {
    version.removal_hashes =
        hash_removed_unique_keys(*collection->schema, mutation.key, *version.index_entries);
  }
  for (const std::uint64_t hash : version.removal_hashes)
    last_removal_numbers_[hash] = get_end_number();
  version.previous_number =
      std::exchange(last_numbers_[compute_checksum(mutation.key)], get_end_number());
  byte_count_ += version.get_byte_count();
  versions_.push_back(std::move(version));
}

bool VersionHistory::is_empty_since_creation(IncarnationId incarnation) const {
  const auto first = std::ranges::find(catalog_events_, incarnation, &CatalogEvent::incarnation);
  return first != catalog_events_.end() && first->kind == CatalogEvent::Kind::creation &&
         first->time >= horizon_ &&
         !may_be_changed_after(first->time, make_incarnation_range(document_tag, incarnation));
}

Status VersionHistory::record_collection(const Mutation& mutation, CatalogEvent event) {
  ASSIGN_OR_RETURN(const auto record, parse_record<CollectionRecord>(*mutation.value));
  event.incarnation = split_key(collection_tag, mutation.key).incarnation;
  const Collection* collection = context_.catalog.find_collection(event.incarnation);
  if (collection == nullptr) {
    catalog_events_.push_back(std::move(event));
    return {};
  }
  if (have_same_schema(collection->record, record)) return {};
  const bool has_same_name = record.metadata().name() == collection->schema->name;
  // A transaction can create a collection with its indexes, and then write to it.
  if (!has_same_name || !have_same_keys(collection->record, record) ||
      !is_empty_since_creation(event.incarnation)) {
    event.kind = CatalogEvent::Kind::schema_change;
  }
  catalog_events_.push_back(event);
  if (has_same_name) return {};
  event.kind = CatalogEvent::Kind::name_end;
  event.name = collection->schema->name;
  catalog_events_.push_back(std::move(event));
  return {};
}

void VersionHistory::record_ownership(const Mutation& mutation, CatalogEvent event) {
  const auto [incarnation, min] = split_key(owned_interval_tag, mutation.key);
  const Collection* collection = context_.catalog.find_collection(incarnation);
  // The ranges of a new collection are empty.
  if (collection == nullptr) return;
  event.kind = CatalogEvent::Kind::range_arrival;
  event.incarnation = incarnation;
  const std::array stored{KeyInterval{std::string(min), *mutation.value}};
  for (KeyInterval& interval :
       document::subtract_interval_sets(stored, collection->owned.intersect(stored))) {
    event.interval = std::move(interval);
    catalog_events_.push_back(event);
  }
}

void VersionHistory::evict_first_version() {
  const Version& version = versions_.front();
  horizon_ = std::max(horizon_, version.entry_time);
  byte_count_ -= version.get_byte_count();
  const auto erase_if_last = [this](auto& last_numbers, std::uint64_t hash) {
    const auto last = last_numbers.find(hash);
    if (last != last_numbers.end() && last->second == first_number_) last_numbers.erase(last);
  };
  erase_if_last(last_numbers_, compute_checksum(version.key));
  for (const std::uint64_t hash : version.removal_hashes)
    erase_if_last(last_removal_numbers_, hash);
  versions_.pop_front();
  ++first_number_;
}

void VersionHistory::evict_undos(MonotonicTime min_use_time) {
  std::vector<Undo> evicted;
  std::erase_if(undos_, [&](auto& entry) {
    const bool is_evicted = entry.second.use_time < min_use_time || entry.first.first < horizon_;
    if (is_evicted && entry.second.changes.get_byte_count() > context_.options.slice_bytes)
      evicted.push_back(entry.second);
    return is_evicted;
  });
  if (!evicted.empty()) destroy_in_background(context_.runtime, std::move(evicted));
}

Task<> VersionHistory::run_eviction() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const auto charge = context_.store.charge_memory(byte_count_ + sum_undo_bytes());
    co_await sleep_for(runtime, eviction_interval);
    const MonotonicTime now = runtime.get_monotonic_time();
    const MonotonicTime window_start = now - context_.options.snapshot_window;
    const auto is_expired = [&](MonotonicTime time) {
      return time < window_start || use_time_ < window_start;
    };
    while (!versions_.empty() && is_expired(versions_.front().record_time)) {
      evict_first_version();
      co_await yield_if_needed(runtime);
    }
    while (!catalog_events_.empty() && is_expired(catalog_events_.front().record_time)) {
      horizon_ = std::max(horizon_, catalog_events_.front().time);
      catalog_events_.pop_front();
    }
    evict_undos(now - undo_idle_timeout);
    if (use_time_ >= window_start) continue;
    undos_.clear();
    last_numbers_ = {};
    last_removal_numbers_ = {};
    is_recording_ = false;
    co_return;
  }
}

Status VersionHistory::check_horizon(HybridTime time) const {
  if (is_recording_ && time >= horizon_) return {};
  WAYBILL_PROBE(context_.runtime, "snapshot_too_old");
  return make_error(ErrorCode::snapshot_too_old,
                    "the primary of {} has the previous versions only from {} s on, and the "
                    "snapshot is of {} s; it has changed, or they exceeded their memory or age",
                    context_.replica.get_replica_set().name(), get_seconds(horizon_),
                    get_seconds(time));
}

Status VersionHistory::check_readable(const messages::SnapshotContext& snapshot,
                                      const Schema& schema,
                                      std::span<const KeyInterval> intervals) const {
  const HybridTime time{snapshot.snapshot_time()};
  RETURN_IF_ERROR(check_horizon(time));
  for (const CatalogEvent& event : catalog_events_ | std::views::reverse) {
    if (event.time <= time) break;
    if (event.incarnation != schema.incarnation) continue;
    if (event.kind == CatalogEvent::Kind::creation && snapshot.was_collection_absent()) continue;
    const bool is_arrival = event.kind == CatalogEvent::Kind::range_arrival;
    const auto overlaps = [&](const KeyInterval& other) { return event.interval.overlaps(other); };
    if (is_arrival && std::ranges::none_of(intervals, overlaps)) continue;
    WAYBILL_PROBE(context_.runtime, "snapshot_preceded_catalog_change");
    return make_error(ErrorCode::snapshot_unavailable, "{} {} after the snapshot began",
                      schema.name,
                      is_arrival ? "had a range moved" : "was created, renamed or redefined");
  }
  return {};
}

Status VersionHistory::check_absent_name(HybridTime time, std::string_view name) const {
  RETURN_IF_ERROR(check_horizon(time));
  for (const CatalogEvent& event : catalog_events_ | std::views::reverse) {
    if (event.time <= time) break;
    if (event.kind != CatalogEvent::Kind::name_end || event.name != name) continue;
    return make_error(ErrorCode::snapshot_unavailable,
                      "{} was dropped or renamed after the snapshot began", name);
  }
  return {};
}

VersionHistory::VersionNumber VersionHistory::find_first_number(HybridTime time) const {
  return first_number_ +
         (std::ranges::upper_bound(versions_, time, {}, &Version::entry_time) - versions_.begin());
}

const VersionHistory::Version* VersionHistory::find_first_version(
    HybridTime time, std::string_view storage_key) const {
  const auto last = last_numbers_.find(compute_checksum(storage_key));
  if (last == last_numbers_.end()) return nullptr;
  const Version* first = nullptr;
  for (VersionNumber number = last->second; number >= first_number_;) {
    const Version& version = versions_[number - first_number_];
    if (version.entry_time <= time) break;
    if (version.origin.time > time && version.key == storage_key) first = &version;
    number = version.previous_number;
  }
  return first;
}

bool VersionHistory::may_be_changed_after(HybridTime time, const storage::KeyRange& range) const {
  const VersionNumber first_number = find_first_number(time);
  if (get_end_number() - first_number > max_visited_count) return true;
  return std::ranges::any_of(versions_ | std::views::drop(first_number - first_number_),
                             [&](const Version& version) { return range.contains(version.key); });
}

Status VersionHistory::check_certain(const messages::SnapshotContext& snapshot,
                                     const storage::KeyRange& range) const {
  const VersionNumber first_number = find_first_number(HybridTime{snapshot.snapshot_time()});
  const VersionNumber end_number = find_first_number(HybridTime{snapshot.uncertain_time()});
  if (end_number > first_number + max_visited_count) return make_uncertain_error();
  for (VersionNumber number = first_number; number < end_number; ++number) {
    const Version& version = versions_[number - first_number_];
    if (version.origin.coordinator_shard_id == 0 && range.contains(version.key))
      return make_uncertain_error();
  }
  return {};
}

Result<std::optional<storage::Value>> VersionHistory::find_document(
    const messages::SnapshotContext& snapshot, std::string_view storage_key) const {
  const Version* version = find_first_version(HybridTime{snapshot.snapshot_time()}, storage_key);
  if (version == nullptr) return std::nullopt;
  RETURN_IF_ERROR(check_origin(snapshot, version->origin));
  WAYBILL_PROBE(context_.runtime, "snapshot_read_previous_version");
  return std::optional(version->previous_value);
}

bool VersionHistory::may_be_released_after(HybridTime time, std::string_view unique_key) const {
  const auto last = last_removal_numbers_.find(compute_checksum(unique_key));
  return last != last_removal_numbers_.end() &&
         versions_[last->second - first_number_].origin.time > time;
}

bool VersionHistory::undo_version(const Version& version, Undo& undo,
                                  std::int64_t& remaining_count) {
  const auto restore_key = [&](std::string_view key, const storage::Value& previous_value) {
    if (undo.changes.find(key)) return;
    undo.changes.put(key, previous_value, {});
    undo.key_bytes += key.size() + version_overhead_bytes;
  };
  const std::string_view entries =
      version.index_entries ? *version.index_entries : std::string_view();
  const storage::Value entry_value =
      storage::make_value(make_index_entry_value(get_document_key_size(version.key)));
  while (undo.next_offset < entries.size()) {
    if (--remaining_count < 0) return false;
    const auto entry = storage::SortedRun::load_entry(entries.data() + undo.next_offset);
    restore_key(entry.key, entry.is_removal() ? entry_value : nullptr);
    undo.next_offset += storage::SortedRun::get_encoded_size(entry);
  }
  undo.next_offset = 0;
  restore_key(version.key, version.previous_value);
  return true;
}

Result<std::optional<storage::Memtable>> VersionHistory::build_undo(
    const messages::SnapshotContext& snapshot, const Schema& schema,
    std::span<const KeyInterval> intervals) {
  const HybridTime time{snapshot.snapshot_time()};
  const std::string& prefix = schema.document_prefix;
  const std::pair undo_key(time, prefix + serialize_intervals(intervals));
  Undo& undo = undos_[undo_key];
  undo.use_time = context_.runtime.get_scheduler().get_recent_time();
  // The next batch of an evicted one builds it again.
  while (undos_.size() > 1 &&
         (undos_.size() > max_undo_count || sum_undo_bytes() > get_max_bytes())) {
    const auto get_priority = [&](const auto& entry) {
      return std::pair(&entry.second == &undo, entry.second.use_time);
    };
    destroy_in_background(
        context_.runtime,
        std::move(undos_.extract(std::ranges::min_element(undos_, {}, get_priority)).mapped()));
  }
  undo.next_number = std::max(undo.next_number, find_first_number(time));
  for (std::int64_t remaining_count = max_visited_count; undo.next_number < get_end_number();
       ++undo.next_number) {
    if (--remaining_count < 0) return std::nullopt;
    const Version& document = versions_[undo.next_number - first_number_];
    const CommitOrigin& origin = document.origin;
    if (origin.time <= time || !document.key.starts_with(prefix) ||
        !document::interval_set_contains(intervals,
                                         std::string_view(document.key).substr(prefix.size()))) {
      continue;
    }
    if (!undo_version(document, undo, remaining_count)) return std::nullopt;
    if (origin.coordinator_shard_id == 0) continue;
    HybridTime& earliest =
        undo.prepare_times.emplace(origin.coordinator_shard_id, origin.prepare_time).first->second;
    earliest = std::min(earliest, origin.prepare_time);
  }
  for (const auto& [shard_id, prepare_time] : undo.prepare_times)
    RETURN_IF_ERROR(check_origin(snapshot, {{}, shard_id, prepare_time}));
  return std::optional(undo.changes);
}

}  // namespace waybill::shard
