#include "shard/read/document_cursor.h"

#include <algorithm>
#include <bit>
#include <set>

#include "messages/scan_changes.h"
#include "query/key_selection.h"
#include "query/value_bounds.h"
#include "query/work_budget.h"
#include "shard/index/index_entry.h"
#include "shard/index/key_predicates.h"
#include "shard/read/sole_document.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// A seek costs about as much as this many steps through the scan cache.
constexpr std::size_t max_skipped_entry_count = 256;
// The same limit after a value with more entries, because the next probably has as many.
constexpr std::size_t min_skipped_entry_count = 2;
// Of the examined documents of a batch. Later ones are not offered to the value cache.
constexpr std::size_t max_offered_bytes = work_sizes::batch_bytes;
// Of the seeks that precede a batch's first entry on the loop thread.
constexpr std::size_t max_inline_prefix_count = 16;

}  // namespace

DocumentCursor::DocumentCursor(std::shared_ptr<const Schema> schema,
                               std::vector<KeyInterval> intervals)
    : schema_(std::move(schema)),
      intervals_(std::move(intervals)),
      prefix_(schema_->document_prefix) {}

Result<DocumentCursor> DocumentCursor::open(const Collection& collection,
                                            std::vector<KeyInterval> intervals,
                                            query::Matcher matcher, PlanRequest plan_request) {
  const auto& building_ids = collection.record.building_index_ids();
  plan_request.unusable_index_ids = {building_ids.data(),
                                     building_ids.data() + building_ids.size()};
  DocumentCursor cursor(collection.schema, std::move(intervals));
  cursor.matcher_ = std::move(matcher);
  // Planning this much takes about as long as an ordinary batch.
  constexpr std::size_t filter_bytes_per_batch = 512 * kibibyte;
  // The first steps are shorter, so that planning takes a small part of a moderate filter's batch.
  constexpr std::size_t short_step_count = 4;
  const std::size_t filter_bytes = plan_request.filter.bytes().size();
  cursor.batch_scale_ +=
      std::max(filter_bytes / filter_bytes_per_batch,
               std::min(short_step_count, filter_bytes / work_sizes::piece_bytes));
  plan_request.compiled_filter = cursor.matcher_.find_root();
  ASSIGN_OR_RETURN(std::vector<ScanPlan> plans,
                   collection.schema->indexes.list_plans(plan_request));
  cursor.set_plan(std::move(plans.front()));
  cursor.alternatives_.assign(std::move_iterator(plans.begin() + 1),
                              std::move_iterator(plans.end()));
  cursor.limit_ = plan_request.limit;
  if ((cursor.plan_.index == nullptr || cursor.has_alternatives()) &&
      cursor.intervals_.size() > 1 &&
      plan_request.filter.bytes().size() > work_sizes::piece_bytes) {
    // A router merges the intervals of a long list of keys; see KeyWindows.
    cursor.intervals_ = document::intersect_interval_sets(
        cursor.intervals_,
        query::select_keys(plan_request.filter, collection.schema->pattern, plan_request.collation)
            .intervals);
  }
  return cursor;
}

void DocumentCursor::set_plan(ScanPlan plan) {
  plan_ = std::move(plan);
  prefix_ = plan_.index != nullptr ? schema_->make_index_prefix(plan_.index->get_id())
                                   : schema_->document_prefix;
}

bool DocumentCursor::has_large_plans() const {
  constexpr std::size_t max_inline_interval_count = 512;
  const auto is_large = [](const ScanPlan& plan) {
    std::size_t interval_count = plan.intervals.size() + plan.multikey_intervals.size();
    for (const ScanPlan& branch : plan.branches) interval_count += 2 * branch.intervals.size() + 4;
    return interval_count > max_inline_interval_count ||
           plan.merged_prefixes.size() > max_inline_prefix_count;
  };
  return intervals_.size() > max_inline_interval_count || is_large(plan_) ||
         std::ranges::any_of(alternatives_, is_large);
}

bool DocumentCursor::is_sole_document_lookup(StoreContext& context) const {
  return is_prefix_lookup() && find_sole_applied_key(context, *schema_, get_document_range());
}

DocumentCursor DocumentCursor::make_trial_cursor(std::size_t candidate_index,
                                                 TrialKind kind) const {
  DocumentCursor cursor(schema_, intervals_);
  cursor.matcher_ = matcher_;
  cursor.set_plan(get_candidate(candidate_index));
  cursor.limit_ = limit_;
  cursor.counts_entries_ = kind == TrialKind::count;
  return cursor;
}

Status DocumentCursor::read_trial(const TrialInput& input, std::size_t entry_count,
                                  std::size_t max_match_count, TrialProgress& progress) {
  const auto count_match = [&](std::string_view /*key*/, std::string_view /*document*/) {
    return Result<bool>(++progress.match_count < max_match_count);
  };
  Batch batch{.store = &input.store,
              .first_entries = input.first_entries,
              .snapshot = input.snapshot,
              .visitor = count_match,
              .max_entries = entry_count,
              .max_inline_bytes = input.max_inline_bytes,
              .runtime = &input.runtime,
              .end_time = input.end_time,
              .mode = input.mode,
              .is_last_read = input.mode != storage::ReadMode::memory_only};
  if (plan_.branches.empty()) {
    Status status = read_entries(batch);
    progress.entry_count += batch.entry_count;
    progress.document_count = counts_entries_ ? match_count_ : examined_document_count_;
    progress.seek_count += batch.seek_count;
    return status;
  }
  batch.max_entries += progress.entry_count;
  ASSIGN_OR_RETURN(const auto candidates, find_candidates(batch));
  is_complete_ = candidates.has_value();
  progress.entry_count = progress.document_count =
      is_complete_ ? candidates->size() : batch.max_entries;
  progress.seek_count = plan_.branches.size();
  return {};
}

void DocumentCursor::adopt_plan(std::size_t candidate_index, std::string explanation) {
  if (candidate_index > 0) set_plan(std::move(alternatives_[candidate_index - 1]));
  plan_.explanation = std::move(explanation);
  alternatives_.clear();
}

void DocumentCursor::record_index_use() const {
  // A cancelled background read has kept the schema, which owns the indexes.
  if (!schema_) return;
  std::set<const Index*> indexes;
  for (const ScanPlan& branch : plan_.branches) indexes.insert(branch.index);
  indexes.erase(nullptr);
  for (const Index* index : indexes) index->add_uses(1);
  if (plan_.index != nullptr) plan_.index->add_uses(1);
}

std::string DocumentCursor::get_index_names() const {
  std::string names;
  const auto add_name = [&](const ScanPlan& plan) {
    if (plan.index == nullptr) return;
    names.append(names.empty() ? "" : ",").append(plan.index->get_specification().name);
  };
  add_name(plan_);
  std::ranges::for_each(plan_.branches, add_name);
  return names;
}

storage::KeyRange DocumentCursor::get_document_range() const {
  return make_interval_range(schema_->document_prefix, get_hull(intervals_));
}

const std::string& DocumentCursor::get_position() const {
  return is_ascending() ? remaining_.min : remaining_.max;
}

void DocumentCursor::set_position(std::string position) {
  (is_ascending() ? remaining_.min : remaining_.max) = std::move(position);
}

Task<Status> DocumentCursor::read_batch(StoreContext& context, ScanMemory& memory, Visitor visitor,
                                        std::shared_ptr<void> visitor_state,
                                        std::optional<storage::Snapshot> snapshot) {
  Runtime& runtime = context.runtime;
  const Options& options = context.options;
  // Reads on the loop thread use the store's current values.
  avoids_loop_thread_ |=
      snapshot && snapshot->get_position() != context.store.get_applied_position();
  avoids_loop_thread_ |= plan_.merged_prefixes.size() > max_inline_prefix_count;
  Batch batch{.store = &context.store,
              .first_entries = context.first_entries,
              .snapshot = snapshot ? *std::exchange(snapshot, {}) : context.store.get_snapshot(),
              .visitor = std::move(visitor),
              .visitor_state = std::move(visitor_state),
              .max_entries = options.inline_scan_entries,
              .max_inline_bytes = options.slice_bytes,
              .runtime = &runtime,
              .end_time = runtime.get_deadline_after(Scheduler::get_quantum())};
  Status status;
  if (!avoids_loop_thread_ && is_prefix_lookup()) status = read_single_document(context, batch);
  if (!avoids_loop_thread_ && status.ok() && !is_complete_) status = read_entries(batch);
  // A yield costs less than two changes of thread.
  while (status.ok() && can_copy_more(batch, options)) {
    co_await yield_if_needed(runtime);
    batch.max_entries = options.inline_scan_entries;
    batch.end_time = runtime.get_deadline_after(Scheduler::get_quantum());
    status = read_entries(batch);
  }
  if (!status.ok() && allows_empty_batches_ &&
      status.error().detail == storage::pending_collapse_detail &&
      co_await context.store.wait_for_collapse()) {
    WAYBILL_PROBE(runtime, "shard_scan_awaited_collapse");
    co_return Status();
  }
  batch.mode = is_streaming_ ? storage::ReadMode::streaming : storage::ReadMode::blocking;
  if (!status.ok() && status.error().code == ErrorCode::unavailable) {
    batch.max_bytes = batch.byte_count + ScanMemory::short_batch_bytes;
    status = co_await read_in_background(context, memory, ThreadPool::read, batch);
    batch.max_bytes = SIZE_MAX;
  }
  if (batch.has_slow_document) status = {};
  batch.has_slow_document |= avoids_loop_thread_ && !is_streaming_;
  if (status.ok() && !is_complete_ && !batch.is_ended) {
    if (get_work_class(runtime) == WorkClass::point) set_work_class(runtime, WorkClass::bulk);
    // In its own pool, so that long scans never delay the cache misses of point reads.
    batch.max_entries = options.scan_batch_entries * batch_scale_;
    batch.is_last_read = true;
    status = co_await read_in_background(context, memory, ThreadPool::scan, batch);
  }
  context.store.resize_value_cache();
  if (!status.ok()) context.store.report_read_error(batch.snapshot, status.error());
  if (!batch.uncached_documents.empty())
    co_await context.store.cache_base_values(batch.snapshot, std::move(batch.uncached_documents));
  if (get_work_class(runtime) == WorkClass::maintenance) {
    batch.snapshot = {};
    co_await context.store.get_io_budget().acquire_bytes(storage::IoConsumer::scan,
                                                         batch.byte_count);
  }
  co_return status;
}

// An index scan reads the store's current values, so it cannot suspend and stay on the loop.
bool DocumentCursor::can_copy_more(const Batch& batch, const Options& options) const {
  return has_fast_visits_ && plan_.index == nullptr && !avoids_loop_thread_ && !is_complete_ &&
         !batch.is_ended && batch.entry_count < options.inline_scan_entries &&
         batch.byte_count < batch.max_inline_bytes && plan_.branches.empty();
}

// The job owns the cursor and the batch while it runs.
Task<Status> DocumentCursor::read_in_background(StoreContext& context, ScanMemory& memory,
                                                ThreadPool pool, Batch& batch) {
  std::optional<storage::KeyRange> range;
  if (needs_documents_ && context.store.has_large_values()) range = get_document_range();
  if (!co_await memory.admit_read(context.store, range, batch.is_last_read)) {
    batch.is_ended = true;
    co_return Status();
  }
  const auto state =
      std::make_shared<std::pair<DocumentCursor, Batch>>(std::move(*this), std::move(batch));
  Status status = co_await run_in_background(
      context.runtime, pool, [state, duration = context.options.scan_batch_duration] {
        auto& [cursor, owned_batch] = *state;
        owned_batch.end_time =
            owned_batch.runtime->get_deadline_after(duration * cursor.batch_scale_);
        return cursor.read_entries(owned_batch);
      });
  std::tie(*this, batch) = std::move(*state);
  co_return status;
}

Error DocumentCursor::Batch::defer_slow_document() {
  has_slow_document = true;
  return {ErrorCode::cancelled};
}

bool DocumentCursor::Batch::count_entry(bool is_fast) {
  // Reading the clock for every entry would slow a long scan measurably.
  constexpr std::size_t entries_per_check = 16;
  ++entry_count;
  const bool is_check_due = (mode == storage::ReadMode::memory_only && !is_fast) ||
                            has_slow_document || entry_count % entries_per_check == 0;
  if (byte_count >= max_bytes || (is_check_due && runtime->get_monotonic_time() >= end_time))
    max_entries = entry_count;
  return entry_count < max_entries;
}

bool DocumentCursor::Batch::should_seek() const {
  // The 1st, 4th, 16th, ... of such values tests whether they have become shorter.
  const std::size_t number = long_run_count + 1;
  const bool is_test = std::has_single_bit(number) && std::countr_zero(number) % 2 == 0;
  return skipped_count >= (is_test ? max_skipped_entry_count : min_skipped_entry_count);
}

bool DocumentCursor::is_prefix_lookup() const {
  return plan_.index == nullptr && intervals_.size() == 1 &&
         is_prefix_interval(intervals_.front().min, intervals_.front().max) &&
         remaining_.contains(intervals_.front());
}

// Completes the cursor if memory shows that the prefix holds at most one document. Otherwise, or if
// a read fails, it visits nothing and leaves the work to the scan.
Status DocumentCursor::read_single_document(StoreContext& context, Batch& batch) {
  const std::optional<std::string> key =
      find_sole_applied_key(context, *schema_, get_document_range());
  if (!key) return {};
  const std::optional<storage::Value> document =
      key->empty() ? storage::Value() : context.store.get_cached(*key);
  if (!document) return {};
  if (*document) {
    ++examined_key_count_;
    RETURN_IF_ERROR(
        visit_document(batch, std::string_view(*key).substr(prefix_.size()), **document));
  }
  is_complete_ = true;
  return {};
}

Result<bool> DocumentCursor::has_multikey_marker(const Batch& batch, const ScanPlan& plan) const {
  bool is_found = false;
  const storage::Visitor note_entry = [&](std::string_view /*key*/, std::string_view /*value*/) {
    is_found = true;
    return false;
  };
  for (const KeyInterval& interval : plan.multikey_markers) {
    const std::string prefix = schema_->make_index_prefix(plan.index->get_id());
    RETURN_IF_ERROR(batch.snapshot.visit_range(make_interval_range(prefix, interval),
                                               storage::Direction::ascending, note_entry,
                                               batch.mode));
  }
  return is_found;
}

Result<std::optional<std::vector<KeyInterval>>> DocumentCursor::find_candidates(
    const Batch& batch) {
  std::vector<KeyInterval> candidates;
  std::size_t entry_count = 0;
  for (const ScanPlan& branch : plan_.branches) {
    if (branch.index == nullptr) {
      candidates.insert(candidates.end(), branch.intervals.begin(), branch.intervals.end());
      continue;
    }
    const std::string prefix = schema_->make_index_prefix(branch.index->get_id());
    const storage::Visitor add_candidate = [&](std::string_view key, std::string_view value) {
      const std::string_view document_key =
          parse_index_entry(key.substr(prefix.size()), value).document_key;
      candidates.push_back(document::make_prefix_interval(document_key));
      return ++entry_count <= batch.max_entries;
    };
    ASSIGN_OR_RETURN(const bool is_multikey, has_multikey_marker(batch, branch));
    for (const KeyInterval& interval : is_multikey ? branch.multikey_intervals : branch.intervals) {
      RETURN_IF_ERROR(batch.snapshot.visit_range(make_interval_range(prefix, interval),
                                                 storage::Direction::ascending, add_candidate,
                                                 batch.mode));
      if (++entry_count > batch.max_entries) return std::nullopt;
    }
  }
  document::normalize_intervals(candidates);
  return document::intersect_interval_sets(intervals_, candidates);
}

Status DocumentCursor::read_entries(Batch& batch) {
  // The scan stays in key order, so its position is valid whether or not a batch has candidates.
  if (!plan_.branches.empty() && !batch.candidates) {
    const MonotonicTime start_time = batch.runtime->get_monotonic_time();
    ASSIGN_OR_RETURN(batch.candidates, find_candidates(batch));
    if (!batch.candidates && !batch.is_last_read) return {};
    // Each batch repeats the search, which must not leave it the time for one document only.
    if (batch.is_last_read) batch.end_time += batch.runtime->get_monotonic_time() - start_time;
  }
  if (!batch.is_multikey) {
    ASSIGN_OR_RETURN(batch.is_multikey, has_multikey_marker(batch, plan_));
  }
  if (includes_unvisited_) {
    RETURN_IF_ERROR(visit_unvisited_documents(batch));
    if (batch.is_ended || batch.entry_count >= batch.max_entries) return {};
  }
  const std::vector<KeyInterval>& index_intervals =
      *batch.is_multikey ? plan_.multikey_intervals : plan_.intervals;
  const std::vector<KeyInterval>& key_intervals = batch.candidates ? *batch.candidates : intervals_;
  const std::vector<KeyInterval>& intervals =
      plan_.index != nullptr ? index_intervals : key_intervals;
  for (std::size_t count = 0; count < intervals.size(); ++count) {
    const KeyInterval& interval = intervals[is_ascending() ? count : intervals.size() - 1 - count];
    if (!interval.overlaps(remaining_)) continue;
    // A scan for distinct values ends a read in order to seek the next value.
    while (true) {
      batch.skipped_count = 0;
      RETURN_IF_ERROR(read_interval(batch, document::intersect_intervals(interval, remaining_)));
      if (batch.is_ended || batch.entry_count >= batch.max_entries) return {};
      if (!batch.should_seek() || !interval.overlaps(remaining_)) break;
      ++batch.long_run_count;
    }
    // An empty interval costs a seek, so it counts as an entry.
    if (interval.overlaps(remaining_)) set_position(is_ascending() ? interval.max : interval.min);
    ++batch.entry_count;
  }
  is_complete_ = true;
  return {};
}

Status DocumentCursor::visit_unvisited_documents(Batch& batch) {
  while (const std::optional<std::string> key = moved_documents_.take_unvisited_key()) {
    // After a migration, the position is that of a larger part of the collection.
    if (!document::interval_set_contains(intervals_, *key)) continue;
    ASSIGN_OR_RETURN(const storage::Value document, fetch_document(batch, *key));
    if (!document) continue;
    if (requires_order_) {
      ASSIGN_OR_RETURN(const bool is_match, matcher_.matches(DocumentView(*document)));
      if (!is_match) continue;
      return messages::make_lost_changes_error(
          "an update has moved an unread document into the part of the sort order that was read");
    }
    RETURN_IF_ERROR(visit_document(batch, *key, *document));
    if (!batch.count_entry(false) || batch.is_ended) break;
  }
  return {};
}

Status DocumentCursor::read_interval(Batch& batch, const KeyInterval& interval) {
  Status status;
  const storage::Visitor visit = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix_.size());
    status = plan_.index != nullptr ? visit_index_entry(batch, key, value)
                                    : visit_document(batch, key, value);
    if (!status.ok()) return false;
    ++examined_key_count_;
    const bool is_continuing = batch.count_entry(has_fast_visits_ || counts_entries_) &&
                               !batch.is_ended && !batch.should_seek();
    // No read resumes after an error of the last, so that one does not need each position.
    if (is_continuing && batch.is_last_read) return true;
    if (!batch.skipped_prefix.empty()) {
      set_position(is_ascending() ? query::get_prefix_successor(batch.skipped_prefix)
                                  : batch.skipped_prefix);
    } else if (is_ascending()) {
      remaining_.min.assign(key).push_back('\0');
    } else {
      remaining_.max.assign(key);
    }
    return is_continuing;
  };
  const auto direction =
      is_ascending() ? storage::Direction::ascending : storage::Direction::descending;
  const auto policy = is_streaming_ ? storage::CachePolicy::bypass : storage::CachePolicy::keep;
  const auto read_range = [&](const KeyInterval& entries, const storage::Visitor& visitor) {
    ++batch.seek_count;
    return batch.snapshot.visit_range(make_interval_range(prefix_, entries), direction, visitor,
                                      batch.mode, policy);
  };
  RETURN_IF_ERROR(plan_.merged_prefixes.empty()
                      ? read_range(interval, visit)
                      : visit_merged_entries(plan_, prefix_, interval, read_range, visit));
  return status;
}

Status DocumentCursor::visit_index_entry(Batch& batch, std::string_view key,
                                         std::string_view value) {
  const std::string_view document_key = parse_index_entry(key, value).document_key;
  if (*batch.is_multikey) {
    if (!document::interval_set_contains(intervals_, document_key)) return {};
    return visit_entry_document(batch, key, document_key);
  }
  ASSIGN_OR_RETURN(const bool is_candidate, filter_entry(batch, key));
  if (!is_candidate || !document::interval_set_contains(intervals_, document_key)) return {};
  const std::uint64_t earlier_match_count = match_count_;
  RETURN_IF_ERROR(visit_entry_document(batch, key, document_key));
  if (plan_.distinct_field_count > 0 && match_count_ > earlier_match_count) {
    ASSIGN_OR_RETURN(batch.skipped_prefix, find_distinct_prefix(plan_, key));
  }
  return {};
}

Result<bool> DocumentCursor::filter_entry(Batch& batch, std::string_view key) const {
  if (!batch.skipped_prefix.empty()) {
    if (key.starts_with(batch.skipped_prefix)) {
      ++batch.skipped_count;
      return false;
    }
    if (batch.skipped_count > 0) batch.long_run_count = 0;
    batch.skipped_prefix.clear();
    batch.skipped_count = 0;
  }
  if (plan_.key_predicates.empty()) return true;
  std::optional<query::WorkBudget> budget;
  if (batch.is_last_read) {
    budget.emplace();
  } else {
    budget.emplace(Scheduler::get_quantum());
  }
  Result<bool> is_match = match_key_predicates(plan_, key);
  if (!batch.is_last_read && query::WorkBudget::is_exhausted()) return batch.defer_slow_document();
  return is_match;
}

Status DocumentCursor::visit_entry_document(Batch& batch, std::string_view key,
                                            std::string_view document_key) {
  const bool is_exact = plan_.is_exact && !*batch.is_multikey;
  if (counts_entries_ || (is_exact && !needs_documents_)) {
    if (moved_documents_.take_visited_key(document_key)) return {};
    return call_visitor(batch, document_key, {});
  }
  if (*batch.is_multikey) {
    ASSIGN_OR_RETURN(const bool is_repeated, follows_known_entry(batch, key, document_key));
    if (is_repeated) return {};
  }
  ASSIGN_OR_RETURN(const storage::Value document, fetch_document(batch, document_key));
  if (!document) {
    return make_error(ErrorCode::internal_error, "index {} of {} names the absent document 0x{}",
                      plan_.index->get_id(), schema_->name, to_hex(document_key));
  }
  if (*batch.is_multikey) {
    std::optional<query::WorkBudget> budget;
    if (!batch.is_last_read) budget.emplace(Scheduler::get_quantum());
    Result<std::optional<std::string>> found = find_first_entry(document_key, *document);
    if (budget && query::WorkBudget::is_exhausted()) return batch.defer_slow_document();
    ASSIGN_OR_RETURN(const std::optional<std::string> first, std::move(found));
    if (!first || get_merged_entry(plan_, *first) != key) {
      if (first) batch.first_entries->insert_entry(prefix_ + std::string(document_key), *first);
      return {};
    }
  }
  if (moved_documents_.take_visited_key(document_key)) return {};
  return visit_document(batch, document_key, *document, is_exact);
}

Result<bool> DocumentCursor::follows_known_entry(const Batch& batch, std::string_view key,
                                                 std::string_view document_key) const {
  const std::optional<std::string> entry =
      batch.first_entries->find_entry(prefix_ + std::string(document_key));
  if (!entry) return false;
  const std::string merged_entry = get_merged_entry(plan_, *entry);
  if ((is_ascending() ? merged_entry >= key : merged_entry <= key) ||
      !document::interval_set_contains(plan_.multikey_intervals, merged_entry)) {
    return false;
  }
  if (batch.mode == storage::ReadMode::memory_only) return Error{ErrorCode::unavailable};
  ASSIGN_OR_RETURN(const storage::Value value, batch.snapshot.get(prefix_ + *entry));
  return value != nullptr;
}

Result<storage::Value> DocumentCursor::fetch_document(Batch& batch, std::string_view key) const {
  const std::string storage_key = schema_->make_document_key(key);
  if (batch.mode == storage::ReadMode::blocking && batch.byte_count < max_offered_bytes)
    return batch.snapshot.get_and_record(storage_key, batch.uncached_documents);
  if (batch.mode != storage::ReadMode::memory_only) return batch.snapshot.get(storage_key);
  // The batch has not suspended, so the store's current state is the snapshot's.
  std::optional<storage::Value> document = batch.store->get_cached(storage_key);
  if (!document) return Error{ErrorCode::unavailable};
  if (*document && (*document)->size() > batch.max_inline_bytes) return batch.defer_slow_document();
  return *std::move(document);
}

Status DocumentCursor::visit_document(Batch& batch, std::string_view key, std::string_view document,
                                      bool is_known_match) {
  if (counts_entries_) return call_visitor(batch, key, {});
  if (batch.mode == storage::ReadMode::memory_only && document.size() > batch.max_inline_bytes) {
    return batch.defer_slow_document();
  }
  std::optional<query::WorkBudget> budget;
  if (!batch.is_last_read && !has_fast_visits_) budget.emplace(Scheduler::get_quantum());
  const auto is_slow = [&] { return budget && query::WorkBudget::is_exhausted(); };
  Result<bool> is_match = is_in_restricting_index(document);
  if (is_match.ok() && *is_match && !is_known_match)
    is_match = matcher_.matches(DocumentView(document));
  if (is_slow()) return batch.defer_slow_document();
  ++examined_document_count_;
  batch.byte_count += document.size();
  RETURN_IF_ERROR(is_match);
  if (!*is_match) return {};
  Status status = call_visitor(batch, key, document);
  was_visit_interrupted_ = is_slow();
  return was_visit_interrupted_ ? Error{ErrorCode::cancelled} : status;
}

Status DocumentCursor::call_visitor(Batch& batch, std::string_view key, std::string_view document) {
  ASSIGN_OR_RETURN(const bool should_continue, batch.visitor(key, document));
  ++match_count_;
  batch.is_ended = !should_continue;
  return {};
}

Result<bool> DocumentCursor::is_in_restricting_index(std::string_view document) const {
  if (plan_.restricting_index == nullptr) return true;
  return plan_.restricting_index->contains_document(DocumentView(document));
}

Result<std::optional<std::string>> DocumentCursor::find_first_entry(
    std::string_view key, std::string_view document) const {
  const std::vector<KeyInterval>& intervals = plan_.multikey_intervals;
  ASSIGN_OR_RETURN(std::vector<std::string> entries, plan_.index->get_keys(DocumentView(document)));
  if (!is_ascending()) std::ranges::reverse(entries);
  std::optional<std::string> first;
  std::string first_merged;
  for (std::string& entry : entries) {
    std::string merged = get_merged_entry(plan_, entry.append(key));
    if (first && (is_ascending() ? merged >= first_merged : merged <= first_merged)) continue;
    if (!document::interval_set_contains(intervals, merged)) continue;
    first = std::move(entry);
    first_merged = std::move(merged);
    if (plan_.merged_prefixes.empty()) break;
  }
  return first;
}

bool DocumentCursor::covers_entry(std::string_view document_key, std::string_view entry) const {
  return document::interval_set_contains(intervals_, document_key) &&
         document::interval_set_contains(plan_.multikey_intervals,
                                         get_merged_entry(plan_, std::string(entry)));
}

Result<std::vector<std::string>> DocumentCursor::list_entries(std::string_view key,
                                                              std::string_view document) const {
  ASSIGN_OR_RETURN(std::vector<std::string> entries, plan_.index->get_keys(DocumentView(document)));
  for (std::string& entry : entries) entry.append(key);
  std::erase_if(entries, [&](const std::string& entry) { return !covers_entry(key, entry); });
  return entries;
}

Result<bool> DocumentCursor::is_in_last_batch(std::string_view key,
                                              std::string_view document) const {
  if (!document::interval_set_contains(intervals_, key)) return false;
  std::optional<std::string> entry(key);
  if (plan_.index != nullptr) {
    ASSIGN_OR_RETURN(entry, find_first_entry(key, document));
    if (entry) entry = get_merged_entry(plan_, *std::move(entry));
  }
  if (!entry || !remaining_before_batch_.contains(*entry)) return false;
  if (!is_complete_ && remaining_.contains(*entry)) return false;
  return is_in_restricting_index(document);
}

}  // namespace waybill::shard
