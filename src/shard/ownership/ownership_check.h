#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>

#include "replication/replica.h"
#include "runtime/step.h"
#include "shard/options.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

// The keys that a request touches. One without any reads the collection's metadata.
struct KeyAccess {
  absl::InlinedVector<std::string_view, 4> keys;
  std::span<const KeyInterval> intervals;
  // Touches only the owned part of `intervals`, so the router must know exactly what that is.
  // Without keys and intervals, it touches all owned keys.
  bool restrict_to_owned = false;
  bool is_write = false;
  // A follower may not have applied a re-keying, so it never serves a higher version.
  bool is_follower = false;
  // The caller handles the locks of transactions itself.
  bool ignores_locks = false;
  // Lost ranges are served too.
  bool ignores_loss = false;
};

bool is_owned(const IntervalSet& owned, const KeyAccess& access);

enum class Verdict : std::uint8_t {
  serve,
  dropped,
  stale,
  stale_users,
  behind,
  fenced,
  misrouted,
  lost,
  locked
};

// The version and ownership check.
Verdict check_request(const Catalog& catalog, const messages::RequestHeader& header,
                      const KeyAccess& access);

// Runs check_request for every request from a router, and queues those that must wait.
class OwnershipCheck {
 public:
  OwnershipCheck(Runtime& runtime, const Options& options, Catalog& catalog);

  MonotonicTime get_deadline(const messages::RequestHeader& header) const;

  // Completes when the request may be served, or with the refusal. The result holds until the
  // caller's next suspension.
  Step<Result<const Collection*>> admit_request(const messages::RequestHeader& header,
                                                const KeyAccess& access, MonotonicTime deadline);
  // The two halves of admit_request. The first returns null unless the request may be served now.
  // Directly after wait_for_admission, `has_waited` ignores the transactions prepared since.
  const Collection* try_admit_request(const messages::RequestHeader& header,
                                      const KeyAccess& access, bool has_waited = false) const;
  Task<Result<const Collection*>> wait_for_admission(const messages::RequestHeader& header,
                                                     const KeyAccess& access,
                                                     MonotonicTime deadline);

  // Exempts writes from the group commit delay for Options::expedited_write_duration.
  void expedite_writes();
  replication::Urgency select_write_urgency();

 private:
  Task<Result<const Collection*>> admit_after_locks(const messages::RequestHeader& header,
                                                    const KeyAccess& access,
                                                    MonotonicTime deadline);
  Error describe_refusal(Verdict verdict, const messages::RequestHeader& header);

  Runtime& runtime_;
  const Options& options_;
  Catalog& catalog_;
  std::size_t queued_count_ = 0;
  std::optional<MonotonicTime> expedite_deadline_;
  Counter& stale_rejections_;
  Histogram& queue_durations_;
};

// Returns the keys that an admitted request for the interval set `access.intervals` covers.
std::vector<KeyInterval> get_covered_intervals(const Collection& collection,
                                               const KeyAccess& access);

}  // namespace waybill::shard
