#include "shard/transaction/lock_table.h"

#include <algorithm>

#include "runtime/executor.h"
#include "shard/ownership/ownership_check.h"
#include "storage/store/sorted_run.h"

namespace waybill::shard {

using State = LockTable::Holder::State;

Error make_locked_error() {
  Error error = make_error(ErrorCode::unavailable, "a transaction holds a key of the request");
  // Any detail keeps the ReplicaSetClient from repeating the request at once.
  error.detail = "locked";
  return error;
}

std::vector<std::string_view> LockTable::Holder::list_locked_keys() const {
  std::vector<std::string_view> keys;
  keys.reserve(locks_.size());
  for (const auto& lock : locks_) keys.emplace_back(lock->first);
  return keys;
}

LockTable::Barrier::Barrier(LockTable& table, storage::KeyRange range)
    : table_(table), range_(std::move(range)) {
  table.barriers_.push_back(*this);
}

LockTable::Holder* LockTable::find_holder(std::string_view key) const {
  const auto found = locks_.find(key);
  return found == locks_.end() ? nullptr : found->second;
}

template <typename Predicate>
LockTable::Holder* LockTable::find_holder(const storage::KeyRange& range,
                                          const Predicate& predicate) const {
  for (auto lock = locks_.lower_bound(range.begin);
       lock != locks_.end() && range.is_below_end(lock->first); ++lock) {
    if (predicate(*lock->second)) return lock->second;
  }
  return nullptr;
}

LockTable::Holder* LockTable::find_holder(const storage::KeyRange& range,
                                          bool ignores_lost_decisions) const {
  return find_holder(range, [=](const Holder& holder) {
    return !ignores_lost_decisions || !holder.is_decision_lost;
  });
}

void LockTable::add_lock(Holder& holder, std::string_view key) {
  CHECK(holder.state_ != State::ended, "an ended transaction locks 0x{}", to_hex(key));
  const auto [lock, is_new] = locks_.emplace(key, &holder);
  CHECK(lock->second == &holder, "two transactions lock 0x{}", to_hex(key));
  if (is_new) holder.locks_.push_back(lock);
}

void LockTable::begin_commit(Holder& holder) {
  CHECK(holder.state_ == State::active, "state={} cannot begin a commit",
        to_underlying(holder.state_));
  holder.state_ = State::committing;
}

void LockTable::mark_prepared(Holder& holder, HybridTime prepare_time) {
  if (holder.state_ == State::prepared) return;
  CHECK(holder.state_ != State::ended, "an ended transaction is prepared");
  holder.state_ = State::prepared;
  holder.prepare_time_ = prepare_time;
  prepare_times_.emplace(prepare_time, &holder);
}

void LockTable::truncate_locks(Holder& holder, std::size_t lock_count) {
  for (; holder.locks_.size() > lock_count; holder.locks_.pop_back())
    locks_.erase(holder.locks_.back());
}

void LockTable::end_holder(Holder& holder) {
  if (std::exchange(holder.state_, State::ended) == State::prepared) {
    auto entry = prepare_times_.lower_bound(holder.prepare_time_);
    while (entry->second != &holder) ++entry;
    prepare_times_.erase(entry);
  }
  remove_locks(holder);
  holder.changed_.notify_all();
}

void LockTable::remove_locks(Holder& holder) {
  constexpr std::size_t max_erased_count = 32'768;
  const auto held_locks = std::exchange(holder.locks_, {});
  if (held_locks.size() <= max_erased_count || held_locks.size() < locks_.size() / 4 * 3) {
    for (const auto& lock : held_locks) locks_.erase(lock);
    return;
  }
  // Copying the few other locks takes a fraction of the time of erasing these.
  auto previous_locks = std::exchange(locks_, {});
  if (previous_locks.size() > held_locks.size()) {
    for (const auto& [key, other] : previous_locks) {
      if (other == &holder) continue;
      other->locks_.clear();
      locks_.emplace_hint(locks_.end(), key, other);
    }
  }
  for (auto lock = locks_.begin(); lock != locks_.end(); ++lock)
    lock->second->locks_.push_back(lock);
  destroy_in_background(runtime_, std::move(previous_locks));
}

bool LockTable::is_behind_barrier(std::string_view key) const {
  for (const Barrier& barrier : barriers_) {
    if (barrier.range_.contains(key)) return true;
  }
  return false;
}

LockTable::Holder* LockTable::find_prepared_holder(const Schema& schema, const KeyAccess& access,
                                                   HybridTime time) const {
  if (prepare_times_.empty() || prepare_times_.begin()->first > time) return nullptr;
  const auto is_prepared = [time](const Holder& holder) {
    return holder.state_ == State::prepared && holder.prepare_time_ <= time;
  };
  for (const std::string_view key : access.keys) {
    Holder* const holder = find_holder(schema.make_document_key(key));
    if (holder != nullptr && is_prepared(*holder)) return holder;
  }
  // Without intervals, restrict_to_owned stands for all owned keys.
  if (access.restrict_to_owned && access.intervals.empty())
    return find_holder(storage::make_prefix_range(schema.document_prefix), is_prepared);
  for (const KeyInterval& interval : access.intervals) {
    Holder* const holder =
        find_holder(make_interval_range(schema.document_prefix, interval), is_prepared);
    if (holder != nullptr) return holder;
  }
  return nullptr;
}

LockTable::Holder* LockTable::find_write_blocker(const Schema& schema,
                                                 const KeyAccess& access) const {
  if (!access.is_write) return nullptr;
  for (const std::string_view key : access.keys) {
    if (Holder* const holder = find_holder(schema.make_document_key(key))) return holder;
  }
  return nullptr;
}

bool LockTable::is_blocked(const Schema& schema, const KeyAccess& access) const {
  return find_write_blocker(schema, access) != nullptr ||
         find_prepared_holder(schema, access, HybridTime{UINT64_MAX}) != nullptr;
}

MonotonicTime LockTable::record_contention(Holder& holder, Duration max_delay) {
  if (holder.state_ != State::active) return no_deadline;
  if (!holder.contention_time_) holder.contention_time_ = runtime_.get_monotonic_time();
  return *holder.contention_time_ + max_delay;
}

bool LockTable::abort_if_overdue(Holder& holder, Duration max_delay) {
  if (record_contention(holder, max_delay) > runtime_.get_monotonic_time()) return false;
  WAYBILL_PROBE(runtime_, "transaction_aborted_by_write");
  end_holder(holder);
  return true;
}

Task<Status> LockTable::wait_until_unblocked(const Schema& schema, const KeyAccess& access,
                                             Duration max_delay, MonotonicTime deadline) {
  const HybridTime last_prepare_time =
      prepare_times_.empty() ? HybridTime{} : prepare_times_.rbegin()->first;
  while (true) {
    Holder* holder = find_write_blocker(schema, access);
    if (holder == nullptr) holder = find_prepared_holder(schema, access, last_prepare_time);
    if (holder == nullptr) co_return Status();
    if (abort_if_overdue(*holder, max_delay)) continue;
    if (runtime_.get_monotonic_time() >= deadline) co_return make_locked_error();
    WAYBILL_PROBE(runtime_, "request_waited_for_transaction");
    co_await holder->changed_.wait(std::min(deadline, record_contention(*holder, max_delay)));
  }
}

// No index key is a prefix of another.
LockTable::Holder* LockTable::find_entry_holder(std::string_view entry_key) const {
  auto lock = locks_.upper_bound(entry_key);
  if (lock == locks_.begin()) return nullptr;
  return entry_key.starts_with((--lock)->first) ? lock->second : nullptr;
}

Status LockTable::check_mutations(std::span<const Mutation> mutations, Duration max_delay) {
  const auto is_locked = [&](Holder* holder) {
    return holder != nullptr && !abort_if_overdue(*holder, max_delay);
  };
  for (const Mutation& mutation : mutations) {
    if (mutation.kind != MutationKind::put_run) {
      const bool is_entry = mutation.key.starts_with(index_tag);
      if (is_locked(is_entry ? find_entry_holder(mutation.key) : find_holder(mutation.key)))
        return make_locked_error();
      continue;
    }
    if (find_holder(storage::make_prefix_range(index_tag)) == nullptr) continue;
    for (std::string_view rest = *mutation.value; !rest.empty();) {
      const storage::SortedRun::Entry entry = storage::SortedRun::load_entry(rest.data());
      if (is_locked(find_entry_holder(entry.key))) return make_locked_error();
      rest.remove_prefix(storage::SortedRun::get_encoded_size(entry));
    }
  }
  return {};
}

}  // namespace waybill::shard
