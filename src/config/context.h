#pragma once

#include "config/catalog/catalog_log.h"
#include "config/options.h"
#include "config/topology/shard_connections.h"

namespace waybill::config {

class CatalogVerifier;
class ClaimReports;
class CommitWitness;

// What the parts of one config member share. Everything here outlives them.
struct Context {
  Runtime& runtime;
  const Options& options;
  CatalogLog& log;
  const Catalog& catalog;
  ShardConnections& shards;
  CatalogVerifier& verifier;
  const ClaimReports& claim_reports;
  CommitWitness& witness;

  // For the primary's own tasks, which a step-down cancels: commits one change of `planner`, and
  // retries while a leadership transfer refuses it. The planner must not fail.
  template <typename Planner>
  Task<> commit_until_done(Planner planner) const {
    while (true) {
      const Status status = co_await log.commit_plan(no_deadline, planner);
      if (status.ok()) co_return;
      co_await sleep_for(runtime, options.retry_delay);
    }
  }
};

}  // namespace waybill::config
