#include "shard/execution/request_gate.h"

#include "shard/administration/catalog_confirmation.h"
#include "shard/administration/config_record.h"
#include "shard/administration/shard_claim.h"

namespace waybill::shard {

RequestGate::RequestGate(Runtime& runtime, LogContext& context,
                         const CatalogConfirmation& confirmation)
    : context_(context),
      confirmation_(confirmation),
      overload_refusals_(
          runtime.get_metrics().get_counter("waybill_shard_overload_refusals_total",
                                            "Requests refused at max_concurrent_requests.")) {}

Status RequestGate::acquire_permit(Permit& permit) {
  RETURN_IF_ERROR(check_not_retired(context_));
  if (request_count_ >= context_.options.max_concurrent_requests) {
    overload_refusals_.increment();
    return make_error(ErrorCode::overloaded, "{} requests are in progress", request_count_);
  }
  permit.emplace(request_count_);
  context_.store.run_prefetches();
  return {};
}

bool RequestGate::must_wait_for_catalog(const messages::RequestHeader& header) const {
  return confirmation_.is_pending(IncarnationId{header.incarnation()}) ||
         context_.runtime.should_force_slow_path();
}

Task<Status> RequestGate::wait_for_catalog(const messages::RequestHeader& header) const {
  return confirmation_.wait_for_confirmation(IncarnationId{header.incarnation()});
}

}  // namespace waybill::shard
