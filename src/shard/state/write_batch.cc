#include "shard/state/write_batch.h"

#include <algorithm>
#include <ranges>

#include "shard/ownership/catalog.h"
#include "shard/state/storage_keys.h"
#include "shard/statistics/count_journal.h"

namespace waybill::shard {
namespace {

Error make_missing_error() { return {ErrorCode::unavailable, "not loaded"}; }

// Applies the changes below `unread` to `entries`.
void apply_changes(const Overlay::Changes& changes, const storage::KeyRange* unread,
                   Overlay::Changes& entries) {
  for (const auto& [key, value] : changes) {
    if (unread != nullptr && unread->contains(key)) break;
    if (value) {
      entries.insert_or_assign(key, value);
    } else {
      entries.erase(key);
    }
  }
}

}  // namespace

Status WriteBatch::check_primary() {
  ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  if (term_ == replication::Term{}) term_ = term;
  if (term != term_) {
    return make_error(ErrorCode::not_primary, "the operation began in term {}; the term is now {}",
                      term_, term);
  }
  return {};
}

Result<storage::Value> WriteBatch::read(std::string_view key) {
  has_read_since_append_ = true;
  std::optional<storage::Value> value = context_.overlay.find_value(key);
  if (!value) value = context_.store.get_cached(key);
  if (value) return std::move(*value);
  missing_keys_.emplace_back(key);
  return make_missing_error();
}

Result<WriteBatch::RangeContent> WriteBatch::read_range(const storage::KeyRange& range,
                                                        std::size_t max_entries) {
  has_read_since_append_ = true;
  const auto loaded = std::ranges::find_if(ranges_, [&](const LoadedRange& candidate) {
    return candidate.request.range.begin == range.begin && candidate.request.range.end == range.end;
  });
  if (loaded == ranges_.end()) {
    if (auto content = read_cached_range(range, max_entries)) return *std::move(content);
    ranges_.emplace_back(range, max_entries);
    ++missing_range_count_;
    return make_missing_error();
  }
  if (!loaded->watch) return make_missing_error();

  RangeContent content{.is_complete = loaded->result.is_complete};
  for (const auto& [key, value] : loaded->result.entries) {
    content.entries.emplace(key, storage::make_value(value));
  }
  apply_changes(loaded->watch->get_changes(),
                content.is_complete ? nullptr : &loaded->result.remaining_range, content.entries);
  return content;
}

std::optional<WriteBatch::RangeContent> WriteBatch::read_cached_range(
    const storage::KeyRange& range, std::size_t max_entries) {
  RangeContent content;
  const storage::Visitor add_entry = [&](std::string_view key, std::string_view value) {
    content.entries.emplace(key, storage::make_value(std::string(value)));
    return content.entries.size() < max_entries;
  };
  const Status status = context_.store.get_snapshot().visit_range(
      range, storage::Direction::ascending, add_entry, storage::ReadMode::memory_only);
  if (!status.ok() || content.entries.size() >= max_entries) return std::nullopt;
  apply_changes(context_.overlay.find_changes(range), nullptr, content.entries);
  return content;
}

Task<Status> WriteBatch::load_range(LoadedRange& range) {
  range.watch.emplace(context_.overlay, range.request.range);
  CO_ASSIGN_OR_RETURN(range.result,
                      co_await context_.store.scan(context_.store.get_snapshot(), range.request));
  co_return Status();
}

Task<Status> WriteBatch::load_missing() {
  if (!missing_keys_.empty()) {
    std::vector<std::string> keys = std::exchange(missing_keys_, {});
    CO_ASSIGN_OR_RETURN(storage::Store::Pin pin, co_await context_.store.pin_keys(std::move(keys)));
    pins_.push_back(std::move(pin));
  }
  auto range = std::prev(ranges_.end(), static_cast<std::ptrdiff_t>(missing_range_count_));
  for (; missing_range_count_ > 0; --missing_range_count_, ++range) {
    CO_RETURN_IF_ERROR(co_await load_range(*range));
  }
  if (std::exchange(is_preparation_pending_, false)) {
    CO_RETURN_IF_ERROR(co_await preparation_->run());
  }
  co_return check_primary();
}

void WriteBatch::set_preparation(std::unique_ptr<Preparation> preparation) {
  CHECK(!is_preparation_pending_, "a step continued after it requested a preparation");
  preparation_ = std::move(preparation);
}

Error WriteBatch::request_preparation() {
  CHECK(preparation_ != nullptr);
  is_preparation_pending_ = true;
  return make_missing_error();
}

void WriteBatch::release_loaded() {
  missing_keys_.clear();
  pins_.clear();
  finish_change();
}

void WriteBatch::finish_change() {
  preparation_.reset();
  is_preparation_pending_ = false;
  ranges_.clear();
  missing_range_count_ = 0;
}

void WriteBatch::stage_mutation(Mutation mutation) {
  has_staged_catalog_change_ |= mutation.key.starts_with(catalog_tag);
  context_.overlay.stage_mutation(std::move(mutation));
}

void WriteBatch::put(std::string key, storage::Value value, MutationKind kind) {
  stage_mutation({kind, std::move(key), std::move(value)});
}

void WriteBatch::remove(std::string key) {
  stage_mutation({MutationKind::remove, std::move(key), nullptr});
}

void WriteBatch::remove_range(storage::KeyRange range) {
  stage_mutation({MutationKind::remove_range, std::move(range.begin),
                  storage::make_value(std::move(range.end))});
}

bool WriteBatch::is_slice_full() {
  const bool has_used_quantum = should_yield(context_.runtime);
  const MonotonicTime now = context_.runtime.get_scheduler().get_recent_time();
  if (slice_end_time_ == no_deadline) slice_end_time_ = now + Scheduler::get_quantum();
  return get_staged_bytes() >= context_.options.slice_bytes ||
         (has_used_quantum && now >= slice_end_time_);
}

void WriteBatch::append_staged(replication::Urgency urgency) {
  slice_end_time_ = no_deadline;
  if (get_staged_bytes() == 0) return;
  context_.count_journal.stage_records(*this);
  context_.replica.record_maintenance_bytes(get_staged_bytes());
  const Result<replication::LogPosition> position =
      context_.replica.append_entry(context_.overlay.encode_staged(), urgency);
  // The step began with check_primary, and a change above slice_bytes is logged in fragments.
  CHECK(position.ok(), "a step's entry was refused: {}", position.error().to_string());
  last_position_ = *position;
  context_.overlay.seal_entry(last_position_.index);
  has_read_since_append_ = false;
  if (!std::exchange(has_staged_catalog_change_, false)) return;
  CHECK(!context_.catalog.has_pending_change(),
        "index={} changes the catalog behind a pending change", last_position_.index);
  context_.catalog.begin_pending_change();
}

bool WriteBatch::lacks_capacity() const {
  return !context_.replica.has_capacity() ||
         (get_work_class(context_.runtime) != WorkClass::point && !context_.store.has_headroom());
}

Task<Status> WriteBatch::wait_for_capacity() {
  Runtime& runtime = context_.runtime;
  if (get_work_class(runtime) != WorkClass::point && !context_.store.has_headroom()) {
    if (const Error* error = context_.store.find_space_error()) {
      co_return make_error(error->code, "the primary has no disk space left: {}", error->message);
    }
    co_await context_.store.wait_for_headroom();
  }
  co_return co_await context_.replica.wait_for_capacity(get_request_deadline(runtime));
}

Task<Status> WriteBatch::run_step(const Step& step, replication::Urgency urgency) {
  while (true) {
    co_await yield_if_needed(context_.runtime);
    // Clients wait for the catalog changes that point work appends.
    if (get_work_class(context_.runtime) != WorkClass::point && lacks_capacity()) {
      CO_RETURN_IF_ERROR(co_await wait_for_capacity());
    }
    co_await context_.replica.wait_for_maintenance_turn();
    CO_RETURN_IF_ERROR(check_primary());
    if (context_.catalog.has_pending_change()) {
      co_await context_.catalog.wait_for_change();
      continue;
    }
    Status status = step();
    append_staged(urgency);
    if (!has_missing()) {
      release_loaded();
      co_return status;
    }
    CO_RETURN_IF_ERROR(co_await load_missing());
  }
}

Task<Status> WriteBatch::run_slices(std::size_t item_count, const Step& begin_step,
                                    const ItemStep& stage_item, replication::Urgency urgency) {
  const auto indexes = std::views::iota(std::size_t{0}, item_count);
  auto next = indexes.begin();
  const Step step = [&]() -> Status {
    RETURN_IF_ERROR(begin_step());
    ASSIGN_OR_RETURN(next, stage_slice(next, indexes.end(), std::cref(stage_item)));
    return {};
  };
  while (next != indexes.end()) CO_RETURN_IF_ERROR(co_await run_step(step, urgency));
  co_return Status();
}

Task<Status> WriteBatch::commit_step(const Step& step) {
  CO_RETURN_IF_ERROR(co_await run_step(step));
  co_return co_await wait_for_commit();
}

std::optional<HybridTime> WriteBatch::find_change_time() const {
  if (!has_appended() || has_read_since_append_) return std::nullopt;
  return last_position_.time;
}

replication::PrimaryWait WriteBatch::wait_for_commit(MonotonicTime deadline) {
  if (has_read_since_append_) return context_.replica.wait_for_barrier(term_, deadline);
  if (has_appended()) return context_.replica.wait_for_commit(last_position_, deadline);
  return Status();
}

}  // namespace waybill::shard
