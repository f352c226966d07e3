#pragma once

#include <optional>

#include "base/scoped_count.h"
#include "runtime/step.h"
#include "shard/administration/user_replication.h"
#include "shard/execution/time_check.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class CatalogConfirmation;

// The checks that precede each read and write of a router, whatever its keys: that the shard is
// neither retired nor overloaded, that its catalog is confirmed, that no revocation has followed
// the request's authorization, and that the times which the request uses are confirmed.
class RequestGate {
 public:
  // While it has a value, the request counts toward Options::max_concurrent_requests.
  using Permit = std::optional<ScopedCount>;

  RequestGate(Runtime& runtime, LogContext& context, const CatalogConfirmation& confirmation);

  // `request` is one of those that find_time_uses accepts.
  template <typename Request>
  Step<Status> admit_request(const Request& request, Permit& permit) {
    RETURN_IF_ERROR(acquire_permit(permit));
    if (must_wait_for_catalog(request.header())) return admit_after_confirmation(request);
    return check_header(request);
  }

 private:
  Status acquire_permit(Permit& permit);
  bool must_wait_for_catalog(const messages::RequestHeader& header) const;
  Task<Status> wait_for_catalog(const messages::RequestHeader& header) const;

  template <typename Request>
  Task<Status> admit_after_confirmation(const Request& request) {
    CO_RETURN_IF_ERROR(co_await wait_for_catalog(request.header()));
    co_return co_await check_header(request);
  }

  template <typename Request>
  Step<Status> check_header(const Request& request) {
    RETURN_IF_ERROR(check_users_version(context_, request.header().users_version()));
    const TimeUses uses = may_use_time(request) ? find_time_uses(request) : TimeUses();
    if (!uses.has_now && !uses.has_current_date) return Status();
    return confirm_time(context_.runtime, request.header(), uses);
  }

  LogContext& context_;
  const CatalogConfirmation& confirmation_;
  std::size_t request_count_ = 0;
  Counter& overload_refusals_;
};

}  // namespace waybill::shard
