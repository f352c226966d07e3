#include "shard/migration/migration_source.h"

#include <utility>

#include "runtime/executor.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {
namespace {

// take_changes relies on this order.
static_assert(high_water_mark_tag < record_tag);

std::size_t get_change_bytes(std::string_view key, const storage::Value& value) {
  return key.size() + (value ? value->size() : 0);
}

// A migration examines every session's mark, in this many parts side by side. Sessions start with
// a random byte.
constexpr int mark_part_count = 4;

// One read takes this part of the migration's window, and the next runs while it is sent.
constexpr std::uint64_t window_bytes_per_read_byte = 4;
constexpr std::size_t expected_compression_ratio = 2;

std::deque<storage::KeyRange> divide_marks(const storage::KeyRange& marks) {
  std::deque<storage::KeyRange> parts{marks};
  for (int part = 1; part < mark_part_count; ++part) {
    parts.back().end = marks.begin + char(part * 256 / mark_part_count);
    parts.push_back({parts.back().end, marks.end});
  }
  return parts;
}

}  // namespace

void MigrationSource::Chunk::add_item(std::string key, storage::Value value) {
  CHECK(!value || !value->empty(), "the key 0x{} has an empty value", to_hex(key));
  byte_count += get_change_bytes(key, value);
  reply.message.add_keys(std::move(key));
  rpc::SharedField& field = reply.add_field(messages::FetchChunkReply::kValuesFieldNumber);
  if (value) field.parts.push_back(std::move(value));
}

MigrationSource::MigrationSource(StoreContext& context, const Collection& collection,
                                 KeyInterval interval)
    : context_(context),
      filter_{collection.schema->key_version,
              interval,
              make_incarnation_range(high_water_mark_tag, collection.schema->incarnation),
              make_incarnation_range(record_tag, collection.schema->incarnation),
              make_interval_range(collection.schema->document_prefix, interval),
              collection.record.metadata().pulls_inherited_marks()},
      unread_ranges_(divide_marks(filter_.marks)) {
  unread_ranges_.push_back(filter_.records);
  unread_ranges_.push_back(filter_.documents);
}

bool MigrationSource::Filter::is_transferred(std::string_view key,
                                             std::optional<std::string_view> value) const {
  if (documents.contains(key)) return true;
  // Each shard expires its own marks and records.
  if (!value) return false;
  if (marks.contains(key)) {
    if (!parsed_mark.ParseFromArray(value->data(), static_cast<int>(value->size()))) return true;
    if (omits_inherited_marks && parsed_mark.state() == HighWaterMark::INHERITED) return false;
    return may_have_written(parsed_mark, key_version, interval);
  }
  if (!records.contains(key)) return false;
  const Result<RetryRecord> record = parse_record<RetryRecord>(*value);
  if (!record.ok() || record->key_version() != key_version) return true;
  return interval.overlaps(decode_interval(record->interval()));
}

void MigrationSource::collect_changes(std::span<const Mutation> mutations) {
  if (!is_collecting_) return;
  for (const Mutation& mutation : mutations) {
    // A run's documents are in lost ranges, which cannot move, or also have mutations of their own.
    if (!has_single_key(mutation.kind)) continue;
    std::optional<std::string_view> value;
    if (mutation.value) value = *mutation.value;
    if (!filter_.is_transferred(mutation.key, value)) continue;
    const auto [change, is_new] = changes_.try_emplace(mutation.key);
    if (!is_new) change_bytes_ -= get_change_bytes(change->first, change->second);
    change->second = mutation.value;
    change_bytes_ += get_change_bytes(change->first, change->second);
  }
  if (change_bytes_ > context_.options.max_migration_backlog_bytes) {
    WAYBILL_PROBE(context_.runtime, "shard_migration_backlog_overflowed");
    has_overflowed_ = true;
    is_collecting_ = false;
    destroy_in_background(context_.runtime, std::exchange(changes_, {}));
  }
}

Task<Result<storage::ScanResult>> MigrationSource::read_range(storage::KeyRange unread_range) {
  const storage::Snapshot snapshot = context_.store.get_snapshot();
  auto read = [snapshot, filter = filter_, range = std::move(unread_range),
               max_bytes = context_.options.migration_window_bytes / window_bytes_per_read_byte](
                  const CancellationFlag& is_cancelled) -> Result<storage::ScanResult> {
    storage::ScanResult result{.remaining_range = range};
    std::size_t byte_count = 0;
    const storage::Visitor visit = [&](std::string_view key, std::string_view value) {
      if (filter.is_transferred(key, value)) {
        result.entries.push_back({std::string(key), std::string(value)});
        byte_count += key.size() + value.size();
      }
      result.is_complete = byte_count <= max_bytes && !is_cancelled;
      if (!result.is_complete) result.remaining_range.begin = get_next_key(key);
      return result.is_complete;
    };
    RETURN_IF_ERROR(snapshot.visit_range(range, storage::Direction::ascending, visit,
                                         storage::ReadMode::streaming));
    return result;
  };
  Result<storage::ScanResult> result =
      co_await run_in_background(context_.runtime, ThreadPool::maintenance, std::move(read));
  if (!result.ok()) context_.store.report_read_error(snapshot, result.error());
  co_return result;
}

void MigrationSource::start_read() {
  if (reads_.get_task_count() == 0 && read_status_.ok() && !unread_ranges_.empty())
    reads_.spawn_inline(read_entries());
}

Task<> MigrationSource::read_entries() {
  if (uncharged_bytes_ > 0) {
    co_await context_.store.get_io_budget().acquire_bytes(
        storage::IoConsumer::migration,
        std::exchange(uncharged_bytes_, 0) / expected_compression_ratio);
  }
  std::vector<Task<Result<storage::ScanResult>>> reads;
  for (const storage::KeyRange& range : unread_ranges_) {
    if (reads.empty() || filter_.marks.contains(range.begin)) reads.push_back(read_range(range));
  }
  auto results = co_await when_all(context_.runtime, std::move(reads));
  for (const auto& result : results) {
    if (result.ok()) continue;
    read_status_ = result.error();
    co_return;
  }
  auto range = unread_ranges_.begin();
  for (Result<storage::ScanResult>& result : results) {
    for (const auto& [key, value] : result->entries) uncharged_bytes_ += key.size() + value.size();
    std::ranges::move(result->entries, std::back_inserter(entries_));
    *range = std::move(result->remaining_range);
    range = result->is_complete ? unread_ranges_.erase(range) : std::next(range);
  }
  entry_bytes_ += uncharged_bytes_;
}

void MigrationSource::take_changes(std::size_t max_bytes, Chunk& chunk) {
  while (!changes_.empty() && chunk.byte_count < max_bytes) {
    auto change = changes_.extract(changes_.begin());
    chunk.add_item(std::move(change.key()), std::move(change.mapped()));
  }
  CHECK(chunk.byte_count <= change_bytes_, "took {} of {} bytes of changes", chunk.byte_count,
        change_bytes_);
  change_bytes_ -= chunk.byte_count;
  chunk.reply.message.set_holds_changes(true);
  chunk.reply.message.set_is_caught_up(changes_.empty());
}

Task<Result<MigrationSource::Chunk>> MigrationSource::take_chunk(std::size_t max_bytes) {
  max_bytes = std::max<std::size_t>(max_bytes, 1);
  while (entries_.empty() && !unread_ranges_.empty()) {
    start_read();
    co_await reads_.wait_until_empty();
    CO_RETURN_IF_ERROR(std::exchange(read_status_, {}));
  }
  Chunk chunk;
  if (entries_.empty()) take_changes(max_bytes, chunk);
  for (; !entries_.empty() && chunk.byte_count < max_bytes; entries_.pop_front()) {
    auto& [key, value] = entries_.front();
    entry_bytes_ -= key.size() + value.size();
    chunk.add_item(std::move(key), storage::make_value(std::move(value)));
  }
  if (entry_bytes_ <= context_.options.migration_window_bytes / window_bytes_per_read_byte)
    start_read();
  chunk.reply.message.set_backlog_bytes(change_bytes_);
  co_return chunk;
}

}  // namespace waybill::shard
