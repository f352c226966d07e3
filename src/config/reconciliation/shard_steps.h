#pragma once

// Decides what catalog state a shard lacks. The callers differ only in their inputs:
//
//   The repair of a shard that may have lost entries: the catalog, and the shard's report.
//   reset-shard: the catalog, and an empty report.
//   recover-config: a catalog that it derives from all reports, and the shard's report.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "config/reconciliation/desired_shard.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// Every request is idempotent, and has no effect on a shard that does not lack it.
struct ShardStep {
  using Request = std::variant<messages::FinishMigrationRequest, messages::DropIncarnationRequest,
                               messages::CreateIncarnationRequest, messages::RekeyCollectionRequest,
                               messages::RenameIncarnationRequest, messages::SetIndexesRequest>;

  // What the shard lacks, for operators.
  std::string difference;
  Request request;
  // The step gives the shard lost ranges, which needs cluster version 0.3.
  bool adds_lost_ranges = false;
};

// Returns the next step of each collection, in any order. Once they are logged, a new report yields
// the following ones, until there are none. The end of a migration precedes all others.
//
// `reported` must be older than `desired`. Its indexes need no definitions if it awaits its
// confirmation.
std::vector<ShardStep> plan_shard_steps(const DesiredShard& desired,
                                        const messages::ShardCatalog& reported);

// The only step of a collection that the shard does not know.
messages::CreateIncarnationRequest make_creation_request(const DesiredCollection& desired);

}  // namespace waybill::config
