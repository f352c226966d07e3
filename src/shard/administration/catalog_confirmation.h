#pragma once

#include <optional>
#include <string>
#include <vector>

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

  // True while requests for `incarnation` must wait. The default stands for every collection.
  bool is_pending(IncarnationId incarnation = {}) const;
  // Waits up to behind_timeout until that is false. Fails with shard_behind.
  Task<Status> wait_for_confirmation(IncarnationId incarnation = {}) const;

 private:
  // See messages.ConfirmShardReply.unconfirmed_incarnations.
  struct PartialConfirmation {
    std::uint64_t config_set_id = 0;
    std::vector<std::uint64_t> unconfirmed_incarnations;
  };

  bool is_collection_confirmed(IncarnationId incarnation) const;
  Task<Status> request_confirmation();
  // Does nothing if the current term has logged a gap.
  Task<Status> log_history_gap(std::string_view cause);

  LogContext& context_;
  replication::ReplicaSetClient config_;
  // Why the last request did not confirm the catalog.
  std::string cause_;
  // Of the current term.
  std::optional<PartialConfirmation> partial_confirmation_;
  // The last term in which this process has committed a gap.
  replication::Term gap_term_{};
};

}  // namespace waybill::shard
