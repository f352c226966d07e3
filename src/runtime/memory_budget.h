#pragma once

// The memory that a node's requests hold, apart from its caches. See journal/memory_budget.md.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "runtime/condition.h"
#include "runtime/step.h"

namespace waybill {

// The budgets of a node, in the order in which a request may wait for them. A request that holds a
// charge of one budget never waits for that one or an earlier one, so no wait is circular.
// Replication, commits and aborts wait for none.
enum class MemoryUse : std::uint8_t {
  // The first entries of a scan's batch, and the rest of it.
  short_scans,
  long_scans,
  // The same for the searches of writes, which must not delay reads while they wait for the log.
  short_searches,
  long_searches,
  // Log entries, and the changes that are decoded from them.
  change_reads,
  // Values that are loaded by key: those that one disk job reads together, and the others.
  small_loads,
  medium_loads,
  // Values that are stored in chunks, and writes that are logged in fragments.
  large_values,
  // The documents that reads by key have found.
  read_documents,
  // What background evaluations build: the projections of reads by key, and the effects of writes.
  built_results,
  write_effects,
  // The same for the writes of large documents, which come one at a time from their own queue.
  large_write_effects,
  // Requests of several fragments. They are refused instead of waiting.
  large_requests,
  // The write sets of open transactions. They are aborted instead of waiting.
  transactions,
  // A router's queries.
  running_queries,
};
inline constexpr std::size_t memory_use_count = to_underlying(MemoryUse::running_queries) + 1;

class MemoryBudget;

// Bytes of one budget, until it is destroyed. For the loop thread only.
class [[nodiscard]] MemoryCharge {
 public:
  MemoryCharge() = default;
  MemoryCharge(MemoryCharge&& other) noexcept { swap(other); }
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    MemoryCharge(std::move(other)).swap(*this);
    return *this;
  }
  ~MemoryCharge() {
    if (byte_count_ != 0) resize(0);
  }

  // True if it belongs to a budget, even with zero bytes.
  explicit operator bool() const { return budget_ != nullptr; }
  std::uint64_t get_byte_count() const { return byte_count_; }
  // Replaces an estimate with the actual size. It never waits, and so may exceed the limit.
  // Requires a budget.
  void resize(std::uint64_t byte_count);

 private:
  friend class MemoryBudget;

  void swap(MemoryCharge& other) noexcept {
    std::swap(budget_, other.budget_);
    std::swap(byte_count_, other.byte_count_);
    std::swap(request_id_, other.request_id_);
  }

  MemoryBudget* budget_ = nullptr;
  std::uint64_t byte_count_ = 0;
  std::uint32_t request_id_ = 0;
};

class NodeMemory;

// Admits requests in order. One that exceeds the limit is admitted alone. One whose caller does not
// read its replies keeps its position, and lets the others pass.
class MemoryBudget {
 public:
  // Returns the total up to which one waiter is admitted, which may rise while it waits, and is at
  // most the budget's limit. A waiter passes the earlier ones with a lower total.
  using LimitSource = absl::FunctionRef<std::uint64_t()>;

  MemoryBudget(Runtime& runtime, NodeMemory& node, MemoryUse use)
      : runtime_(runtime), node_(node), use_(use) {}
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  void set_limit(std::uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  std::uint64_t get_used_bytes() const { return used_bytes_; }

  // For memory that is already allocated.
  MemoryCharge add_charge(std::uint64_t byte_count);
  // Returns nullopt if acquire would wait.
  std::optional<MemoryCharge> try_acquire(std::uint64_t byte_count) {
    return try_acquire(byte_count, limit_bytes_);
  }
  std::optional<MemoryCharge> try_acquire(std::uint64_t byte_count, std::uint64_t limit_bytes);
  Step<MemoryCharge> acquire(std::uint64_t byte_count);
  // `get_limit` must outlive the task.
  Task<MemoryCharge> acquire(std::uint64_t byte_count, LimitSource get_limit);
  // Call it when the result of a LimitSource has risen.
  void admit_waiters();

 private:
  friend class MemoryCharge;
  friend class NodeMemory;
  struct Ticket;

  Task<MemoryCharge> wait_for_charge(std::uint64_t byte_count);
  bool has_capacity(std::uint64_t byte_count, std::uint64_t limit_bytes) const {
    return used_bytes_ == 0 || used_bytes_ + byte_count <= limit_bytes;
  }
  const Ticket* find_first_unblocked();
  MemoryCharge create_charge(std::uint64_t byte_count, std::uint32_t request_id);
  void change_usage(std::uint32_t request_id, std::uint64_t old_bytes, std::uint64_t new_bytes);

  Runtime& runtime_;
  NodeMemory& node_;
  MemoryUse use_;
  std::uint64_t limit_bytes_ = UINT64_MAX;
  std::uint64_t used_bytes_ = 0;
  // By TaskContext::request_id, other than zero.
  absl::flat_hash_map<std::uint32_t, std::uint64_t> request_bytes_;
  // When a charge last shrank, or a waiter was last admitted beyond the limit.
  MonotonicTime progress_time_{};
  // The elements are Tickets.
  IntrusiveList<ListHook<>> tickets_;
};

// All budgets of one node, and the replies that its callers have yet to read.
class NodeMemory {
 public:
  explicit NodeMemory(Runtime& runtime);

  // Divides a member's memory for requests among its budgets.
  void set_member_limits(std::uint64_t cache_bytes);
  MemoryBudget& get_budget(MemoryUse use) { return budgets_[to_underlying(use)]; }
  std::uint64_t get_used_bytes() const { return charged_bytes_ + unsent_bytes_; }

  // Returns a TaskContext::caller_id other than zero. Callers that share one are blocked together.
  std::uint16_t allocate_caller_id();
  void update_unsent_bytes(std::uint16_t caller_id, std::uint64_t old_bytes,
                           std::uint64_t new_bytes);
  // True if the callers with a backlog get no large charges.
  bool has_excess_replies() const { return unsent_bytes_ > reply_limit_bytes_; }
  // True if a charge of `byte_count` waits for the caller to read its replies.
  bool is_caller_blocked(std::uint16_t caller_id, std::uint64_t byte_count) const;

 private:
  friend class MemoryBudget;

  int get_reply_excess_level() const;
  bool has_backlog(std::uint16_t caller_id) const;
  // True if the request has a charge of `use` or of a later budget.
  bool is_holder(std::uint32_t request_id, MemoryUse use) const;

  std::deque<MemoryBudget> budgets_;
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t reply_limit_bytes_ = UINT64_MAX;
  std::uint64_t unsent_bytes_ = 0;
  // By TaskContext::caller_id.
  absl::flat_hash_map<std::uint16_t, std::uint64_t> caller_unsent_bytes_;
  std::uint16_t last_caller_id_ = 0;
};

inline MemoryBudget& get_memory_budget(Runtime& runtime, MemoryUse use) {
  return runtime.get_memory().get_budget(use);
}

}  // namespace waybill
