#include "runtime/memory_budget.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "base/work_sizes.h"

namespace waybill {
namespace {

// The holders may be waiting for a lock of the first waiter. After this time without a release, it
// is admitted beyond the limit.
constexpr Duration release_timeout = 3s;
// A caller with fewer unsent bytes is reading its replies.
constexpr std::uint64_t max_healthy_backlog_bytes = mebibyte;
// Above these multiples of the limit on unsent replies, a caller with a backlog gets no large
// charge, then no charge at all, and then no caller does. So its short requests pass its long ones.
constexpr std::array reply_excess_factors{1, 4, 8};

template <typename Key>
void update_count(absl::flat_hash_map<Key, std::uint64_t>& counts, Key key, std::uint64_t old_bytes,
                  std::uint64_t new_bytes) {
  std::uint64_t& count = counts[key];
  CHECK(count >= old_bytes, "key={} has {} bytes, expected at least {}", key, count, old_bytes);
  count += new_bytes - old_bytes;
  if (count == 0) counts.erase(key);
}

}  // namespace

NodeMemory& Runtime::get_memory() {
  if (!memory_) memory_ = std::make_shared<NodeMemory>(*this);
  return *memory_;
}

void MemoryCharge::resize(std::uint64_t byte_count) {
  CHECK(budget_ != nullptr, "a charge without a budget cannot have {} bytes", byte_count);
  const std::uint64_t old_bytes = std::exchange(byte_count_, byte_count);
  if (old_bytes != byte_count) budget_->change_usage(request_id_, old_bytes, byte_count);
}

struct MemoryBudget::Ticket : ListHook<> {
  Ticket(MemoryBudget& owner, std::uint64_t bytes, LimitSource limit_source)
      : budget(owner),
        byte_count(bytes),
        get_limit(limit_source),
        context(owner.runtime_.get_scheduler().get_context()),
        admitted(owner.runtime_) {
    budget.tickets_.push_back(*this);
  }
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  // The successors of a cancelled waiter may fit.
  ~Ticket() {
    if (!is_linked()) return;
    unlink();
    budget.admit_waiters();
  }

  bool is_blocked() const { return budget.node_.is_caller_blocked(context.caller_id, byte_count); }
  void admit() {
    unlink();
    charge = budget.create_charge(byte_count, context.request_id);
    admitted.notify_one();
  }

  MemoryBudget& budget;
  std::uint64_t byte_count;
  LimitSource get_limit;
  TaskContext context;
  Condition admitted;
  MemoryCharge charge;
};

MemoryCharge MemoryBudget::create_charge(std::uint64_t byte_count, std::uint32_t request_id) {
  MemoryCharge charge;
  charge.budget_ = this;
  charge.request_id_ = request_id;
  charge.resize(byte_count);
  return charge;
}

MemoryCharge MemoryBudget::add_charge(std::uint64_t byte_count) {
  return create_charge(byte_count, runtime_.get_scheduler().get_context().request_id);
}

void MemoryBudget::change_usage(std::uint32_t request_id, std::uint64_t old_bytes,
                                std::uint64_t new_bytes) {
  CHECK(old_bytes <= used_bytes_, "a charge of {} bytes exceeds used_bytes={}", old_bytes,
        used_bytes_);
  used_bytes_ += new_bytes - old_bytes;
  node_.charged_bytes_ += new_bytes - old_bytes;
  if (request_id != 0) update_count(request_bytes_, request_id, old_bytes, new_bytes);
  if (new_bytes > old_bytes || tickets_.empty()) return;
  progress_time_ = runtime_.get_scheduler().get_recent_time();
  admit_waiters();
}

std::optional<MemoryCharge> MemoryBudget::try_acquire(std::uint64_t byte_count,
                                                      std::uint64_t limit_bytes) {
  const TaskContext& context = runtime_.get_scheduler().get_context();
  const auto has_precedence = [&](const ListHook<>& element) {
    const auto& ticket = static_cast<const Ticket&>(element);
    return !ticket.is_blocked() && ticket.get_limit() >= limit_bytes;
  };
  const bool is_admitted = has_capacity(byte_count, limit_bytes) &&
                           !node_.is_caller_blocked(context.caller_id, byte_count) &&
                           std::ranges::none_of(tickets_, has_precedence);
  if (!is_admitted && !node_.is_holder(context.request_id, use_)) return std::nullopt;
  return add_charge(byte_count);
}

Step<MemoryCharge> MemoryBudget::acquire(std::uint64_t byte_count) {
  if (std::optional<MemoryCharge> charge = try_acquire(byte_count)) return *std::move(charge);
  return wait_for_charge(byte_count);
}

Task<MemoryCharge> MemoryBudget::wait_for_charge(std::uint64_t byte_count) {
  const auto get_limit = [this] { return limit_bytes_; };
  co_return co_await acquire(byte_count, get_limit);
}

Task<MemoryCharge> MemoryBudget::acquire(std::uint64_t byte_count, LimitSource get_limit) {
  if (std::optional<MemoryCharge> charge = try_acquire(byte_count, get_limit()))
    co_return *std::move(charge);
  WAYBILL_PROBE(runtime_, "request_waited_for_memory");
  Ticket ticket(*this, byte_count, get_limit);
  MonotonicTime deadline = runtime_.get_deadline_after(release_timeout);
  while (!ticket.charge) {
    co_await ticket.admitted.wait(deadline);
    if (ticket.charge) break;
    const MonotonicTime now = runtime_.get_monotonic_time();
    deadline = progress_time_ + release_timeout;
    if (now < deadline) continue;
    deadline = now + release_timeout;
    if (find_first_unblocked() != &ticket) continue;
    progress_time_ = now;
    ticket.admit();
  }
  co_return std::move(ticket.charge);
}

const MemoryBudget::Ticket* MemoryBudget::find_first_unblocked() {
  for (const ListHook<>& element : tickets_) {
    const auto& ticket = static_cast<const Ticket&>(element);
    if (!ticket.is_blocked()) return &ticket;
  }
  return nullptr;
}

void MemoryBudget::admit_waiters() {
  // The highest of the earlier waiters that do not fit.
  std::optional<std::uint64_t> waiting_limit;
  for (auto position = tickets_.begin(); position != tickets_.end();) {
    auto& ticket = static_cast<Ticket&>(*position++);
    if (ticket.is_blocked()) continue;
    const std::uint64_t limit_bytes = ticket.get_limit();
    if (waiting_limit >= limit_bytes) continue;
    if (has_capacity(ticket.byte_count, limit_bytes)) {
      ticket.admit();
    } else if (limit_bytes >= limit_bytes_) {
      return;
    } else {
      waiting_limit = limit_bytes;
    }
  }
}

NodeMemory::NodeMemory(Runtime& runtime) {
  for (std::uint8_t index = 0; index < memory_use_count; ++index)
    budgets_.emplace_back(runtime, *this, MemoryUse{index});
}

void NodeMemory::set_member_limits(std::uint64_t cache_bytes) {
  const std::uint64_t share_bytes = std::max(8 * mebibyte, cache_bytes / 128);
  using enum MemoryUse;
  constexpr std::pair<MemoryUse, int> share_counts[] = {
      {short_scans, 1},    {long_scans, 3},    {short_searches, 1}, {long_searches, 2},
      {change_reads, 2},   {small_loads, 2},   {medium_loads, 2},   {large_values, 4},
      {read_documents, 2}, {built_results, 2}, {write_effects, 3},  {large_write_effects, 2}};
  for (const auto& [use, count] : share_counts) get_budget(use).set_limit(count * share_bytes);
  reply_limit_bytes_ = 2 * share_bytes;
}

std::uint16_t NodeMemory::allocate_caller_id() {
  last_caller_id_ = last_caller_id_ % UINT16_MAX + 1;
  return last_caller_id_;
}

void NodeMemory::update_unsent_bytes(std::uint16_t caller_id, std::uint64_t old_bytes,
                                     std::uint64_t new_bytes) {
  const auto get_states = [&] {
    return std::pair(has_backlog(caller_id), get_reply_excess_level());
  };
  const auto old_states = get_states();
  update_count(caller_unsent_bytes_, caller_id, old_bytes, new_bytes);
  unsent_bytes_ += new_bytes - old_bytes;
  if (new_bytes > old_bytes || get_states() == old_states) return;
  for (MemoryBudget& budget : budgets_) budget.admit_waiters();
}

int NodeMemory::get_reply_excess_level() const {
  return static_cast<int>(std::ranges::count_if(reply_excess_factors, [&](int factor) {
    return unsent_bytes_ / factor > reply_limit_bytes_;
  }));
}

bool NodeMemory::has_backlog(std::uint16_t caller_id) const {
  const auto found = caller_unsent_bytes_.find(caller_id);
  return found != caller_unsent_bytes_.end() && found->second > max_healthy_backlog_bytes;
}

bool NodeMemory::is_caller_blocked(std::uint16_t caller_id, std::uint64_t byte_count) const {
  if (caller_id == 0 || !has_excess_replies()) return false;
  const int level = get_reply_excess_level();
  if (level == 1 && byte_count <= work_sizes::slice_bytes) return false;
  return level == std::ssize(reply_excess_factors) || has_backlog(caller_id);
}

bool NodeMemory::is_holder(std::uint32_t request_id, MemoryUse use) const {
  return std::any_of(
      budgets_.begin() + to_underlying(use), budgets_.end(),
      [&](const MemoryBudget& budget) { return budget.request_bytes_.contains(request_id); });
}

}  // namespace waybill
