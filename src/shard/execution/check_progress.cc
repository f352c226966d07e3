#include "shard/read/read_authority.h"
#include "shard/read/reads.h"

namespace waybill::shard {

Task<Result<messages::ProgressReply>> check_progress(Runtime& runtime,
                                                     replication::Replica& replica,
                                                     const messages::ProgressRequest& request) {
  const MonotonicTime deadline = runtime.get_deadline_after(request.timeout_ms() * 1ms);
  if (request.awaits_writes()) {
    CO_ASSIGN_OR_RETURN(const replication::Term term, replica.check_primary());
    CO_RETURN_IF_ERROR(co_await replica.wait_for_barrier(term, deadline));
  } else {
    ReadAuthority authority(replica, request.options(), deadline);
    CO_RETURN_IF_ERROR(co_await authority.acquire());
    CO_RETURN_IF_ERROR(co_await authority.confirm());
  }
  co_return messages::ProgressReply();
}

}  // namespace waybill::shard
