// The read path of Store.

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/work_sizes.h"
#include "runtime/executor.h"
#include "storage/store/store.h"

namespace waybill::storage {
namespace {

// A document and its session mark. Such loads are limited by the MissLimit, which must see their
// whole queue.
constexpr std::size_t max_uncharged_key_count = 2;
// The charge for a value that get_many has yet to return.
constexpr std::size_t expected_small_value_bytes = 32 * kibibyte;

std::uint64_t get_size(const Value& value) { return value ? value->size() : 0; }

// Accumulates the result of one ScanRequest over several passes.
class ScanCollector {
 public:
  explicit ScanCollector(ScanRequest request) : request_(std::move(request)) {}

  // Returns whether the scan is finished; a memory_only pass may end early.
  Result<bool> run_pass(const Snapshot& snapshot, ReadMode mode) {
    bool was_interrupted = false;
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      entries_.push_back({std::string(key), std::string(value)});
      byte_count_ += key.size() + value.size();
      was_interrupted = is_full() || (mode == ReadMode::memory_only && is_inline_limit_reached());
      return !was_interrupted;
    };
    Status status =
        snapshot.visit_range(request_.range, request_.direction, std::cref(add_entry), mode);
    exclude_visited_keys();
    if (status.ok()) return !was_interrupted || is_full();
    if (mode == ReadMode::memory_only) return false;
    has_stopped_ = request_.stops_before_damage && !entries_.empty() &&
                   status.error().code == ErrorCode::corruption;
    if (has_stopped_) return true;
    return std::move(status).error();
  }

  ScanResult take_result() {
    const bool is_complete = !is_full() && !has_stopped_;
    return {std::move(entries_), is_complete, std::move(request_.range)};
  }

 private:
  bool is_full() const {
    return entries_.size() >= request_.max_entries || byte_count_ >= request_.max_bytes;
  }
  bool is_inline_limit_reached() const {
    return entries_.size() >= work_sizes::slice_item_count ||
           byte_count_ >= work_sizes::slice_bytes;
  }

  void exclude_visited_keys() {
    if (entries_.empty()) return;
    if (request_.direction == Direction::ascending) {
      request_.range.begin = entries_.back().key + '\0';
    } else {
      request_.range.end = entries_.back().key;
    }
  }

  ScanRequest request_;
  std::vector<KeyValue> entries_;
  std::size_t byte_count_ = 0;
  bool has_stopped_ = false;
};

Result<OptionalValues> read_values(const EngineSnapshot& snapshot,
                                   const std::vector<std::string>& keys) {
  OptionalValues values;
  for (const std::string& key : keys) {
    ASSIGN_OR_RETURN(values.emplace_back(),
                     snapshot.get(key, ReadMode::blocking, CachePolicy::bypass));
  }
  return values;
}

}  // namespace

std::optional<Value> Store::get_cached(std::string_view key) {
  std::optional<Value> value = cache_.find(key);
  if (value) {
    cache_hits_.increment();
    return value;
  }
  value = find_in_memtables(key);
  if (!value) {
    if (key == uncached_key_) return std::nullopt;
    if (!probe_policy_.should_probe()) {
      uncached_key_ = key;
      return std::nullopt;
    }
    Result<Value> stored = state_.base_->get(key, ReadMode::memory_only, CachePolicy::bypass);
    probe_policy_.record_probe(!stored.ok());
    if (!stored.ok()) {
      uncached_key_ = key;
      return std::nullopt;
    }
    value = *std::move(stored);
  }
  cache_misses_.increment();
  // The engine's filters answer most absent keys from memory, so those are not worth an entry.
  if (*value) cache_.put(key, *value);
  return value;
}

std::optional<Value> Store::find_in_memtables(std::string_view key) const {
  if (auto value = state_.active_.find(key)) return value;
  if (auto value = state_.frozen_.find(key)) return value;
  const auto pinned = pinned_keys_.find(key);
  return pinned == pinned_keys_.end() ? std::nullopt : pinned->second.base_value;
}

Task<Result<Value>> Store::get(std::string_view key) {
  if (std::optional<Value> value = get_cached(key)) co_return *std::move(value);
  Pin pin;
  const std::string& pinned_key = add_pinned_key(pin, std::string(key)).first;
  CO_RETURN_IF_ERROR(co_await load_pinned_keys(pin, /*is_charged=*/false));
  co_return get_cached(pinned_key).value();
}

Task<Result<Store::Pin>> Store::pin_keys(std::vector<std::string> keys) {
  Pin pin;
  add_pinned_keys(pin, std::move(keys));
  CO_RETURN_IF_ERROR(co_await load_pinned_keys(pin, /*is_charged=*/true));
  co_return pin;
}

void Store::add_pinned_keys(Pin& pin, std::vector<std::string> keys) {
  for (std::string& key : keys) {
    auto& [pinned_key, pinned] = add_pinned_key(pin, std::move(key));
    if (!pinned.base_value) pinned.base_value = get_cached(pinned_key);
  }
}

Store::PinnedKeys::value_type& Store::add_pinned_key(Pin& pin, std::string key) {
  const auto pinned = pinned_keys_.try_emplace(std::move(key)).first;
  ++pinned->second.pin_count;
  pin.owner_ = &pinned_keys_;
  pin.keys_.push_back(pinned);
  return *pinned;
}

void Store::expect_value(std::uint64_t byte_count) {
  if (byte_count == 0) return;
  largest_value_bytes_ = std::max(largest_value_bytes_, byte_count);
  resize_value_cache();
}

std::uint64_t Store::expect_scan(const KeyRange& range) {
  const std::uint64_t byte_count = 2 * chunked_values_->bound_value_bytes(range);
  expect_value(byte_count);
  return byte_count;
}

Task<> Store::charge_pin(Pin& pin, MemoryUse use, std::uint64_t byte_count) {
  MemoryBudget& budget = get_memory_budget(runtime_, use);
  std::optional<MemoryCharge> charge = budget.try_acquire(byte_count);
  if (!charge) {
    // A waiter must not keep what the cache evicts, or what other requests load or write.
    std::vector<std::string> released_keys;
    std::erase_if(pin.keys_, [&](const auto& pinned) {
      const std::optional<Value>& value = pinned->second.base_value;
      if (value && get_size(*value) <= expected_small_value_bytes) return false;
      released_keys.push_back(pinned->first);
      if (--pinned->second.pin_count == 0) pinned_keys_.erase(pinned);
      return true;
    });
    if (pin.is_charged()) pin.charges_.back().resize(pin.count_value_bytes());
    charge = co_await budget.acquire(byte_count);
    add_pinned_keys(pin, std::move(released_keys));
  }
  pin.charges_.push_back(*std::move(charge));
}

std::uint64_t Store::Pin::count_value_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& pinned : keys_)
    byte_count += get_size(pinned->second.base_value.value_or(nullptr));
  return byte_count;
}

// The size of a value is unknown until it has been read. So the small ones are read first, and each
// of the others is charged for the most that it can have.
Task<Status> Store::load_pinned_keys(Pin& pin, bool is_charged) {
  const auto is_missing = [](const auto& pinned) { return !pinned->second.base_value; };
  std::size_t missing_count = 0;
  for (auto position = pin.keys_.begin(); position != pin.keys_.end(); ++position) {
    // A step of a write may ask for a key twice.
    const bool is_repeated = missing_count <= max_uncharged_key_count &&
                             std::find(pin.keys_.begin(), position, *position) != position;
    if (is_missing(*position) && !is_repeated) ++missing_count;
  }
  if (missing_count == 0) co_return Status();
  uncached_key_.clear();
  disk_reads_.increment(missing_count);
  if (is_charged && missing_count > max_uncharged_key_count)
    co_await charge_pin(pin, MemoryUse::small_loads, missing_count * expected_small_value_bytes);
  CO_RETURN_IF_ERROR(co_await read_missing_values(pin, /*is_batched=*/true));

  if (std::ranges::any_of(pin.keys_, is_missing)) {
    std::uint64_t large_bytes = 0;
    std::uint64_t byte_count = pin.count_value_bytes();
    for (const auto& pinned : pin.keys_ | std::views::filter(is_missing)) {
      const std::uint64_t value_bytes = chunked_values_->find_value_bytes(pinned->first);
      large_bytes += value_bytes;
      byte_count += value_bytes > 0 ? value_bytes : options_.value_chunk_bytes;
    }
    expect_value(large_bytes);
    if (is_charged) {
      co_await charge_pin(pin, large_bytes > 0 ? MemoryUse::large_values : MemoryUse::medium_loads,
                          byte_count);
    }
    CO_RETURN_IF_ERROR(co_await read_missing_values(pin, /*is_batched=*/false));
  }
  if (!pin.is_charged()) co_return Status();
  pin.charges_.erase(pin.charges_.begin(), pin.charges_.end() - 1);
  pin.charges_.back().resize(pin.count_value_bytes());
  co_return Status();
}

Task<Status> Store::read_missing_values(Pin& pin, bool is_batched) {
  std::vector<std::string> keys;
  std::vector<PinnedKey*> targets;
  for (const auto& pinned : pin.keys_) {
    // A step of a write may ask for one key twice in a row.
    if (pinned->second.base_value || (!targets.empty() && targets.back() == &pinned->second)) {
      continue;
    }
    keys.push_back(pinned->first);
    targets.push_back(&pinned->second);
  }
  if (keys.empty()) co_return Status();

  const PendingReads::Read pending(pending_reads_);
  // It only names the generation: with the memtables, the next apply() would copy their pages.
  Snapshot snapshot;
  snapshot.generation_ = state_.generation_;
  Result<OptionalValues> values = OptionalValues();
  if (is_batched && keys.size() < ReadBatcher::full_key_count &&
      runtime_.get_scheduler().get_context().work_class == WorkClass::point) {
    values = co_await read_batcher_.read_keys(state_.base_, keys);
  } else {
    values = co_await run_in_background(
        runtime_, ThreadPool::read,
        [base = state_.base_, keys = std::move(keys), is_batched]() -> Result<OptionalValues> {
          if (is_batched) return base->get_many(keys);
          return read_values(*base, keys);
        });
  }
  if (!values.ok()) {
    report_read_error(snapshot, values.error());
    co_return std::move(values).error();
  }
  const bool is_current = snapshot.generation_ == state_.generation_;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    // A write-back or an install during the read has already set a newer value.
    if (targets[index]->base_value) continue;
    if (!is_current) co_return make_error(ErrorCode::unavailable, "the store was replaced");
    targets[index]->base_value = std::move((*values)[index]);
  }
  co_return Status();
}

Task<Store::PinnedValues> Store::read_pinned_keys(std::shared_ptr<const EngineSnapshot> base) {
  PinnedValues values;
  while (true) {
    // A member that installs a checkpoint serves no new request, so few keys are pinned, if any.
    const auto unread = std::ranges::find_if(
        pinned_keys_, [&](const auto& pinned) { return !values.contains(pinned.first); });
    if (unread == pinned_keys_.end()) co_return values;
    const std::string key = unread->first;
    const Result<Value> value = co_await run_in_background(runtime_, ThreadPool::read, [base, key] {
      return base->get(key, ReadMode::blocking, CachePolicy::bypass);
    });
    values[key] = value.ok() ? std::optional(*value) : std::nullopt;
  }
}

Snapshot Store::get_snapshot() const {
  Snapshot snapshot = state_;
  snapshot.cached_values_ = cache_.create_view();
  return snapshot;
}

Task<Result<Value>> Store::get(Snapshot snapshot, std::string key) {
  Result<Value> value = snapshot.get(key, ReadMode::memory_only);
  if (value.ok()) co_return value;
  disk_reads_.increment();
  const PendingReads::Read pending(pending_reads_);
  value = co_await run_in_background(runtime_, ThreadPool::read,
                                     [snapshot, key] { return snapshot.get(key); });
  if (!value.ok()) report_read_error(snapshot, value.error());
  co_return value;
}

Task<> Store::cache_base_values(Snapshot snapshot, std::vector<BaseValue> values) {
  constexpr std::size_t full_admission_period = 16;
  for (BaseValue& remaining : values) {
    co_await yield_if_needed(runtime_);
    // Until the base changes, the memtables hold every write since the snapshot.
    if (!snapshot.has_same_base(state_)) co_return;
    const BaseValue entry = std::move(remaining);
    if (cache_.is_full() && ++full_admission_count_ % full_admission_period != 0) continue;
    if (!cache_.contains(entry.key) && !find_in_memtables(entry.key))
      cache_.put(entry.key, entry.value);
  }
}

Task<Result<ScanResult>> Store::scan(Snapshot snapshot, ScanRequest request) {
  const bool may_run_inline = !request.avoids_loop_thread;
  ScanCollector collector(std::move(request));
  if (may_run_inline && *collector.run_pass(snapshot, ReadMode::memory_only)) {
    co_return collector.take_result();
  }
  Result<ScanResult> result = co_await run_in_background(
      runtime_, ThreadPool::read,
      [snapshot, collector = std::move(collector)]() mutable -> Result<ScanResult> {
        RETURN_IF_ERROR(collector.run_pass(snapshot, ReadMode::blocking));
        return collector.take_result();
      });
  if (!result.ok()) report_read_error(snapshot, result.error());
  co_return result;
}

Task<Result<std::uint64_t>> Store::compute_digest(Snapshot snapshot, KeyRange range) {
  Result<std::uint64_t> digest =
      co_await run_in_background(runtime_, ThreadPool::maintenance,
                                 [snapshot, range] { return snapshot.compute_digest(range); });
  if (!digest.ok()) report_read_error(snapshot, digest.error());
  co_return digest;
}

void Store::report_read_error(const Snapshot& snapshot, Error& error) {
  if (error.code != ErrorCode::corruption) return;
  if (snapshot.generation_ != state_.generation_) return;
  scrubber_.report_damage(error);
  if (is_last_copy_) error.detail = "last copy";
}

bool Store::report_tombstones(TombstoneSpan span) {
  if (tombstone_span_) return tombstone_span_->has_same_start(span);
  tombstone_span_ = std::move(span);
  tasks_.spawn(collapse_tombstones(), WorkClass::maintenance);
  return false;
}

Task<bool> Store::wait_for_collapse() {
  CHECK(tombstone_span_.has_value(), "no collapse has begun since number {}", collapse_count_);
  const std::uint64_t previous_count = collapse_count_;
  co_await collapse_ended_.wait();
  co_return collapse_count_ > previous_count;
}

Task<> Store::collapse_tombstones() {
  const std::uint64_t generation = state_.generation_;
  Result<TombstoneSpan> absent = co_await run_in_background(
      runtime_, ThreadPool::scan,
      [snapshot = get_snapshot(), span = *tombstone_span_]() -> Result<TombstoneSpan> {
        TombstoneSpan result = span;
        RETURN_IF_ERROR(snapshot.visit_range(span.range, span.direction,
                                             [&](std::string_view key, std::string_view) {
                                               result.exclude_key(key);
                                               return false;
                                             }));
        return result;
      });
  KeyRange range = std::exchange(tombstone_span_, std::nullopt)->range;
  collapse_ended_.notify_all();
  if (!absent.ok() || generation != state_.generation_) co_return;
  range.begin = std::max(range.begin, absent->range.begin);
  if (!absent->range.end.empty() && range.is_below_end(absent->range.end)) {
    range.end = absent->range.end;
  }
  if (range.end.empty()) co_return;
  WAYBILL_PROBE(runtime_, "tombstones_collapsed");
  ++collapse_count_;
  state_.active_.remove_range(range);
  handle_memtable_growth();
}

}  // namespace waybill::storage
