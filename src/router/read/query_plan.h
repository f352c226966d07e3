#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/agreed_clock.h"
#include "messages/shard.pb.h"
#include "query/pipeline.h"
#include "router/protocol/request.h"
#include "router/read/document_source.h"

namespace waybill::router {

class ShardScan;
struct EnclosingJoin;

// A find, count, distinct or aggregate command as a scan followed by steps on the router.
struct QueryPlan {
  std::string collection_name;
  ReadSettings read;
  // Only the fields that are constant for the whole scan: filter, projection, sort, hint,
  // let_variables, stages, limit, uses_router_time and explain.
  messages::ScanRequest scan;
  // A BSON array, or no bytes.
  std::string router_stages;
  // See query::PipelinePlan.
  bool reads_collection = true;
  bool allows_disk_use = true;
  // Set if the results may be partial. Each scan of the plan or of a copy that omits a shard sets
  // the flag, so no stage in between has to pass it on.
  std::shared_ptr<bool> partial_results_flag;
  // Applied last.
  std::uint64_t skip = 0;
  std::optional<std::uint64_t> limit;
  // Absent: that of the collection, which is assumed to be default_collation.
  std::optional<document::Collation> collation = document::Collation();
  document::Collation default_collation;
  // How many views have been replaced by their pipelines on the way to this plan.
  int view_depth = 0;
  // See QueryScope.
  std::size_t enclosing_stage_count = 0;
  // For a subquery, see QueryScope.
  std::shared_ptr<EnclosingJoin> enclosing_join;
  std::optional<AgreedClock::Offset> pinned_clock_offset;

  document::Collation get_collation() const { return collation.value_or(default_collation); }
};

// Each planner reads its command's arguments and checks that no other remains.
Result<QueryPlan> plan_find(Context& context);
// With a limit, the scan returns one document for each match. Otherwise the router's stages yield
// {n: <count>}, or nothing for a count of 0.
Result<QueryPlan> plan_count(Context& context);
Result<QueryPlan> plan_distinct(Context& context);
// `stages` is the pipeline without a leading stage that produces documents.
Task<Result<QueryPlan>> plan_aggregate(Context& context, DocumentView stages);

// Sets the scan and the router's stages.
void adopt_pipeline(query::PipelinePlan pipeline, QueryPlan& plan);

// Reads the argument `hint` and returns {hint: <value>}, or no bytes.
std::string read_hint(Arguments& arguments);
// Reads the argument `sort`.
DocumentView read_sort(Arguments& arguments);

// Returns the plan's scan of its collection, without the router's stages.
Task<std::unique_ptr<ShardScan>> open_shard_scan(Context& context, const QueryPlan& plan);

// Returns the results of the plan's router stages for the documents of `scan`.
Task<Result<std::unique_ptr<DocumentSource>>> open_router_stages(
    Context& context, const QueryPlan& plan, std::unique_ptr<DocumentSource> scan);

// Returns the source of the plan's documents, before skip and limit. `input` replaces the
// collection's documents if it is set.
Task<Result<std::unique_ptr<DocumentSource>>> open_source(
    Context& context, const QueryPlan& plan, std::optional<std::vector<std::string>> input = {});

}  // namespace waybill::router
