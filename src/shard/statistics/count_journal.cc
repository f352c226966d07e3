#include "shard/statistics/count_journal.h"

#include <algorithm>

#include "shard/state/storage_keys.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {
namespace {

constexpr std::size_t change_header_bytes = sizeof(std::int32_t) + sizeof(std::uint32_t);

std::string make_term_prefix(IncarnationId incarnation, replication::Term term) {
  std::string prefix = make_key(segment_tag, incarnation);
  append_big_endian(prefix, to_underlying(term));
  return prefix;
}

}  // namespace

void CountJournal::add_change(IncarnationId incarnation, std::string_view key, Size change) {
  CHECK(std::abs(change.count) == 1 && change.bytes * change.count > 0,
        "count={} bytes={} is no insert or delete", change.count, change.bytes);
  auto record = std::ranges::find(unstaged_records_, incarnation, &Record::incarnation);
  if (record == unstaged_records_.end()) {
    record = unstaged_records_.insert(record, {incarnation, {}});
    // stage_records sets the log index.
    record->value.reserve(sizeof(replication::LogIndex) + change_header_bytes + key.size());
    record->value.resize(sizeof(replication::LogIndex));
  }
  append_little_endian(record->value, static_cast<std::int32_t>(change.bytes));
  append_little_endian(record->value, static_cast<std::uint32_t>(key.size()));
  record->value.append(key);
}

void CountJournal::stage_records(WriteBatch& write_batch) {
  if (unstaged_records_.empty()) return;
  const replication::LogPosition last = write_batch.get_context().replica.get_last_position();
  for (auto& [incarnation, value] : unstaged_records_) {
    std::string key = make_term_prefix(incarnation, last.term);
    append_big_endian(key, record_counts_[incarnation]++);
    store_little_endian(value.data(), last.index + 1);
    write_batch.put(std::move(key), std::move(value), MutationKind::put_uncached);
  }
  unstaged_records_.clear();
}

std::uint32_t CountJournal::get_record_count(IncarnationId incarnation) const {
  const auto found = record_counts_.find(incarnation);
  return found == record_counts_.end() ? 0 : found->second;
}

void CountJournal::free_slots(IncarnationId incarnation) {
  CHECK(std::ranges::count(unstaged_records_, incarnation, &Record::incarnation) == 0,
        "a checkpoint of incarnation={} shares its entry with an insert or a delete", incarnation);
  record_counts_.erase(incarnation);
}

void CountJournal::clear() {
  record_counts_.clear();
  unstaged_records_.clear();
}

storage::KeyRange make_earlier_journal_range(IncarnationId incarnation, replication::Term term) {
  return {make_term_prefix(incarnation, replication::Term{}), make_term_prefix(incarnation, term)};
}

Status apply_journal_record(std::string_view value, replication::LogIndex checkpoint_index,
                            SegmentMap& segments) {
  const auto make_malformed_error = [size = value.size()] {
    return make_error(ErrorCode::corruption, "a count journal record of {} bytes is malformed",
                      size);
  };
  if (value.size() < sizeof(replication::LogIndex)) return make_malformed_error();
  if (load_little_endian<replication::LogIndex>(value.data()) < checkpoint_index) return {};
  value.remove_prefix(sizeof(replication::LogIndex));
  while (!value.empty()) {
    if (value.size() < change_header_bytes) return make_malformed_error();
    const auto byte_change = load_little_endian<std::int32_t>(value.data());
    const auto key_size = load_little_endian<std::uint32_t>(value.data() + sizeof(byte_change));
    value.remove_prefix(change_header_bytes);
    if (value.size() < key_size) return make_malformed_error();
    segments.add_size(value.substr(0, key_size), {byte_change, byte_change > 0 ? 1 : -1});
    value.remove_prefix(key_size);
  }
  return {};
}

}  // namespace waybill::shard
