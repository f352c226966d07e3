#pragma once

#include <cstddef>
#include <optional>

#include "base/result.h"
#include "runtime/memory_budget.h"

namespace waybill::router {

struct Services;

// One command's share of max_running_query_bytes, released when the command ends.
//
// A query waits only before it fetches or builds more. The limit is divided so that the queries
// which have begun can finish:
//
//   below 1/4   every fetch has its full size
//   below 1/2   so do those of the queries that hold much; the others fetch little at a time
//   below 5/8   queries that hold little still fetch
//   above       only the first four queries that had to wait with a charge, the first always
class QueryMemory : public ListHook<QueryMemory> {
 public:
  // What one fetch from the shards may ask for. It gets either size.
  struct FetchSize {
    std::size_t min_bytes;
    std::size_t max_bytes;
  };

  explicit QueryMemory(Services& services) : services_(services) {}
  QueryMemory(const QueryMemory&) = delete;
  QueryMemory& operator=(const QueryMemory&) = delete;
  ~QueryMemory() {
    if (is_linked()) release_charge();
  }

  // The charge is the most that the command's sources have held. These raise it to `byte_count`.

  // For memory that the command is about to pass on.
  void record_bytes(std::size_t byte_count);
  // For memory that it keeps. Fails with overloaded if that exceeds the limit.
  Status raise_charge(std::size_t byte_count);
  // Before it builds that much. Returns false if wait_for_charge would wait.
  bool try_raise_charge(std::size_t byte_count);
  Task<Status> wait_for_charge(std::size_t byte_count, MonotonicTime deadline);
  // For a stream that holds nothing while it waits for changes.
  void release_charge();

  // The results of these are in addition to the charge.

  // Fails with overloaded if it exceeds the limit.
  Result<MemoryCharge> add_charge(std::size_t byte_count);
  // For a batch of the reply that could be smaller.
  bool try_charge_batch(std::size_t byte_count);
  Task<Status> wait_for_batch(std::size_t byte_count, MonotonicTime deadline);
  // The size of the result is what the fetch may ask for.
  std::optional<MemoryCharge> try_charge_fetch(FetchSize size);
  Task<Result<MemoryCharge>> wait_for_fetch(FetchSize size, MonotonicTime deadline);

 private:
  MemoryBudget& get_budget() const;
  std::size_t get_limit_bytes() const;
  bool is_large() const;
  FetchSize fit_to_limit(FetchSize size) const;
  // The total up to which the command may take memory as a large query.
  std::uint64_t get_large_query_limit() const;
  Status check_limit(std::size_t added_bytes) const;
  Task<Result<MemoryCharge>> acquire(std::size_t byte_count, bool is_large_query,
                                     MonotonicTime deadline);

  Services& services_;
  MemoryCharge charge_;
  MemoryCharge batch_charge_;
};

}  // namespace waybill::router
