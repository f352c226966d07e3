#pragma once

#include <string>

#include "replication/replica_set_client.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// After an election that may have lost entries, the shard may lack a move, a drop or an index that
// the config service has recorded. See messages.ConfirmShardRequest.
class CatalogConfirmation {
 public:
  CatalogConfirmation(LogContext& context, rpc::Client& client);

  // The primary's task. It never returns.
  Task<> confirm_catalog();

  // Waits up to behind_timeout for the confirmation. Fails with shard_behind.
  Task<Status> wait_for_confirmation() const;

 private:
  Task<Status> request_confirmation();
  // Does nothing if the current term has logged a gap.
  Task<Status> log_history_gap(std::string_view cause);

  LogContext& context_;
  replication::ReplicaSetClient config_;
  // Why the last request did not confirm the catalog.
  std::string cause_;
  // The last term in which this process has committed a gap.
  replication::Term gap_term_{};
};

}  // namespace waybill::shard
