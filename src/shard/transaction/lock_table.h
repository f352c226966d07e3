#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hybrid_clock.h"
#include "runtime/condition.h"
#include "shard/state/log_entry.h"

namespace waybill::shard {

struct KeyAccess;
struct Schema;

// The exclusive locks of transactions: on the storage keys of documents, and on the keys of unique
// indexes (the storage key of an entry without its document key). Every member has the locks of
// prepared transactions, and the primary also those of the others.
//
// A lock lasts until the entry that ends its transaction is applied. So a key without a lock has no
// commit that was decided and is not visible.
class LockTable {
 public:
  class Holder {
   public:
    enum class State : std::uint8_t {
      // Whoever needs one of its locks may abort it.
      active,
      // The commit or the prepare has begun.
      committing,
      // Only the coordinator's decision ends it. Reads of its keys wait.
      prepared,
      // It has no locks.
      ended,
    };

    explicit Holder(Runtime& runtime) : changed_(runtime) {}
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;

    State get_state() const { return state_; }
    // Requires State::prepared.
    HybridTime get_prepare_time() const { return prepare_time_; }
    std::size_t get_lock_count() const { return locks_.size(); }
    std::vector<std::string_view> list_locked_keys() const;
    // Notified when it ends, and when its decision is found to be lost.
    Condition& get_condition() { return changed_; }

    // Its coordinator cannot tell the outcome, so only an operator ends it.
    bool is_decision_lost = false;

   private:
    friend class LockTable;

    State state_ = State::active;
    HybridTime prepare_time_{};
    // When a write outside a transaction first met one of its locks.
    std::optional<MonotonicTime> contention_time_;
    std::vector<std::map<std::string, Holder*, std::less<>>::iterator> locks_;
    Condition changed_;
  };

  // While it lives, no transaction takes a lock in `range`.
  class Barrier : public ListHook<> {
   public:
    Barrier(LockTable& table, storage::KeyRange range);
    ~Barrier() { table_.barrier_removed_.notify_all(); }

   private:
    friend class LockTable;

    LockTable& table_;
    storage::KeyRange range_;
  };

  explicit LockTable(Runtime& runtime) : runtime_(runtime), barrier_removed_(runtime) {}

  bool empty() const { return locks_.empty(); }
  Holder* find_holder(std::string_view key) const;
  Holder* find_holder(const storage::KeyRange& range, bool ignores_lost_decisions = false) const;

  // Requires that no other holder has `key`. A Holder must end before it is destroyed.
  void add_lock(Holder& holder, std::string_view key);
  void begin_commit(Holder& holder);
  void mark_prepared(Holder& holder, HybridTime prepare_time);
  // Releases all but the first `lock_count` of list_locked_keys().
  void truncate_locks(Holder& holder, std::size_t lock_count);
  void end_holder(Holder& holder);

  bool is_behind_barrier(std::string_view key) const;
  WaitAwaiter wait_for_barrier_removal(MonotonicTime deadline) {
    return barrier_removed_.wait(deadline);
  }

  std::size_t get_prepared_count() const { return prepare_times_.size(); }
  Holder* find_oldest_prepared() const {
    return prepare_times_.empty() ? nullptr : prepare_times_.begin()->second;
  }
  // Returns a holder of a document of `access` that was prepared at or before `time`.
  Holder* find_prepared_holder(const Schema& schema, const KeyAccess& access,
                               HybridTime time) const;

  // The rest is for requests outside transactions. Each waits for the prepared transactions among
  // its keys, and a write also for the others that hold one of `access.keys`.
  bool is_blocked(const Schema& schema, const KeyAccess& access) const;
  // Ignores the transactions that are prepared later, which are concurrent with the request. Aborts
  // an active one that has delayed writes for `max_delay`. Fails with `unavailable` at `deadline`.
  Task<Status> wait_until_unblocked(const Schema& schema, const KeyAccess& access,
                                    Duration max_delay, MonotonicTime deadline);
  // Fails with `unavailable` if a write must be repeated later, because a lock covers one of its
  // mutations. Aborts active holders as wait_until_unblocked does.
  Status check_mutations(std::span<const Mutation> mutations, Duration max_delay);

 private:
  template <typename Predicate>
  Holder* find_holder(const storage::KeyRange& range, const Predicate& predicate) const;
  void remove_locks(Holder& holder);
  Holder* find_write_blocker(const Schema& schema, const KeyAccess& access) const;
  Holder* find_entry_holder(std::string_view entry_key) const;
  // Returns when `holder` may be aborted, or no_deadline.
  MonotonicTime record_contention(Holder& holder, Duration max_delay);
  // Returns false if `holder` keeps its locks.
  bool abort_if_overdue(Holder& holder, Duration max_delay);

  Runtime& runtime_;
  std::map<std::string, Holder*, std::less<>> locks_;
  std::multimap<HybridTime, Holder*> prepare_times_;
  IntrusiveList<Barrier> barriers_;
  Condition barrier_removed_;
};

// The refusal of a request whose wait for a lock has reached its deadline.
Error make_locked_error();

}  // namespace waybill::shard
