#include "router/read/query_memory.h"

#include <algorithm>

#include "router/services.h"

namespace waybill::router {
namespace {

// A command may build this much without waiting, like its request.
constexpr std::size_t small_charge_bytes = work_sizes::piece_bytes;
// As many as the router has threads for stages.
constexpr std::size_t preferred_query_count = 4;

Error make_limit_error(std::size_t limit_bytes) {
  return make_error(ErrorCode::overloaded,
                    "running queries would hold more than max_running_query_bytes={}", limit_bytes);
}

std::uint64_t get_small_query_limit(std::size_t limit_bytes) { return limit_bytes / 8 * 5; }

}  // namespace

MemoryBudget& QueryMemory::get_budget() const {
  return get_memory_budget(services_.runtime, MemoryUse::running_queries);
}

std::size_t QueryMemory::get_limit_bytes() const {
  return services_.options.max_running_query_bytes;
}

bool QueryMemory::is_large() const {
  return is_linked() || charge_.get_byte_count() + batch_charge_.get_byte_count() >
                            std::min<std::size_t>(mebibyte, get_limit_bytes() / 64);
}

std::uint64_t QueryMemory::get_large_query_limit() const {
  std::size_t rank = 0;
  for (const QueryMemory& query : services_.large_queries) {
    if (&query == this) return rank == 0 ? UINT64_MAX : get_limit_bytes() / 16 * (14 - rank);
    if (++rank == preferred_query_count) break;
  }
  return get_limit_bytes() / 2;
}

Status QueryMemory::check_limit(std::size_t added_bytes) const {
  if (get_budget().get_used_bytes() + added_bytes <= get_limit_bytes()) return {};
  return make_limit_error(get_limit_bytes());
}

void QueryMemory::record_bytes(std::size_t byte_count) {
  if (byte_count <= charge_.get_byte_count()) return;
  if (!charge_) charge_ = get_budget().add_charge(0);
  charge_.resize(byte_count);
}

Status QueryMemory::raise_charge(std::size_t byte_count) {
  if (byte_count <= charge_.get_byte_count()) return {};
  RETURN_IF_ERROR(check_limit(byte_count - charge_.get_byte_count()));
  record_bytes(byte_count);
  return {};
}

bool QueryMemory::try_raise_charge(std::size_t byte_count) {
  std::optional<MemoryCharge> added;
  if (byte_count > std::max<std::size_t>(small_charge_bytes, charge_.get_byte_count())) {
    added =
        get_budget().try_acquire(byte_count - charge_.get_byte_count(), get_large_query_limit());
    if (!added) return false;
  }
  record_bytes(byte_count);
  return true;
}

Task<Status> QueryMemory::wait_for_charge(std::size_t byte_count, MonotonicTime deadline) {
  if (try_raise_charge(byte_count)) co_return Status();
  CO_ASSIGN_OR_RETURN(const MemoryCharge added,
                      co_await acquire(byte_count - charge_.get_byte_count(),
                                       /*is_large_query=*/true, deadline));
  record_bytes(byte_count);
  co_return Status();
}

void QueryMemory::release_charge() {
  const bool had_rank = is_linked();
  unlink();
  charge_ = {};
  batch_charge_ = {};
  if (had_rank) get_budget().admit_waiters();
}

Result<MemoryCharge> QueryMemory::add_charge(std::size_t byte_count) {
  RETURN_IF_ERROR(check_limit(byte_count));
  return get_budget().add_charge(byte_count);
}

bool QueryMemory::try_charge_batch(std::size_t byte_count) {
  if (byte_count <= batch_charge_.get_byte_count()) return true;
  std::optional<MemoryCharge> charge = get_budget().try_acquire(byte_count, get_limit_bytes() / 2);
  if (!charge) return false;
  batch_charge_ = *std::move(charge);
  return true;
}

Task<Status> QueryMemory::wait_for_batch(std::size_t byte_count, MonotonicTime deadline) {
  if (byte_count > get_limit_bytes()) co_return make_limit_error(get_limit_bytes());
  if (try_charge_batch(byte_count)) co_return Status();
  CO_ASSIGN_OR_RETURN(batch_charge_,
                      co_await acquire(byte_count, /*is_large_query=*/true, deadline));
  co_return Status();
}

QueryMemory::FetchSize QueryMemory::fit_to_limit(FetchSize size) const {
  const std::size_t max_bytes = std::min(size.max_bytes, get_limit_bytes() / 16 + 1);
  return {std::min({size.min_bytes, max_bytes, get_limit_bytes() / 64 + 1}), max_bytes};
}

std::optional<MemoryCharge> QueryMemory::try_charge_fetch(FetchSize size) {
  const auto [min_bytes, max_bytes] = fit_to_limit(size);
  MemoryBudget& budget = get_budget();
  if (is_large()) return budget.try_acquire(max_bytes, get_large_query_limit());
  if (auto charge = budget.try_acquire(max_bytes, get_limit_bytes() / 4)) return charge;
  return budget.try_acquire(min_bytes, get_small_query_limit(get_limit_bytes()));
}

Task<Result<MemoryCharge>> QueryMemory::wait_for_fetch(FetchSize size, MonotonicTime deadline) {
  if (std::optional<MemoryCharge> charge = try_charge_fetch(size)) co_return *std::move(charge);
  const auto [min_bytes, max_bytes] = fit_to_limit(size);
  // Small queries that wait with a charge could together keep the total above their limit.
  const bool needs_rank = is_large() || charge_.get_byte_count() > 0;
  co_return co_await acquire(needs_rank ? max_bytes : min_bytes, needs_rank, deadline);
}

Task<Result<MemoryCharge>> QueryMemory::acquire(std::size_t byte_count, bool is_large_query,
                                                MonotonicTime deadline) {
  if (is_large_query && !is_linked()) services_.large_queries.push_back(*this);
  // A join's other subqueries can make the command a large one meanwhile.
  const auto get_limit = [&] {
    return std::max(get_large_query_limit(),
                    is_large_query ? 0 : get_small_query_limit(get_limit_bytes()));
  };
  std::optional<MemoryCharge> charge = co_await run_with_deadline(
      services_.runtime, get_budget().acquire(byte_count, get_limit), deadline);
  if (!charge) co_return make_limit_error(get_limit_bytes());
  co_return *std::move(charge);
}

}  // namespace waybill::router
