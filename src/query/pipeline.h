#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"
#include "query/spill/stage_resources.h"

namespace waybill::query {

// A shard's results may be the input of the router's stages. The cursor limits a client's.
inline constexpr std::size_t max_output_document_bytes = 64 * mebibyte;

class Stage;

// A running aggregation pipeline: documents are pushed in, and results are appended to `output`.
class Pipeline {
 public:
  // `stages` is a BSON array, without those for which is_router_stage is true. With a SpillSpace,
  // the pipeline's calls can block.
  static Result<Pipeline> compile(DocumentView stages, const QueryContext& context = {},
                                  const StageResources& resources = {});
  Pipeline(Pipeline&&) noexcept;
  Pipeline& operator=(Pipeline&&) noexcept;
  ~Pipeline();

  Status push(DocumentView document, std::vector<std::string>& output);
  // Ends the input and flushes the blocking stages ($group, $sort, $count, $sample). A push
  // may follow only in PipelinePlan::shard_stages that end with a $group.
  Status finish(std::vector<std::string>& output);
  // The steps of finish(), for a caller that must be able to stop between them. No push may follow.
  // Each passes one held document on, with its own WorkBudget. Requires holds_documents().
  Status flush_document(std::vector<std::string>& output);
  bool holds_documents() const;
  // Lets $unwind suspend once a call has produced `max_step_bytes`. While is_suspended(), resume()
  // is the only way to go on. finish() may not be used.
  void allow_suspension(std::size_t max_step_bytes);
  bool is_suspended() const;
  Status resume(std::vector<std::string>& output);
  // True if a $limit is reached, so that further input cannot change the result.
  bool is_saturated() const;
  // False if the stages only count their input, so that any documents give the same result.
  bool reads_fields() const;
  // Returns the bytes that blocking stages hold. A shard ends its batch when this grows large.
  std::size_t get_memory_bytes() const;
  // Estimates the memory of the compiled stages themselves.
  std::size_t get_compiled_bytes() const { return compiled_bytes_; }

 private:
  explicit Pipeline(std::vector<std::unique_ptr<Stage>> stages);
  Status flush_first_holder();

  std::vector<std::unique_ptr<Stage>> stages_;
  std::size_t compiled_bytes_ = 0;
};

// An aggregation as a scan, stages for the shards and stages for the router.
struct PipelinePlan {
  // The scan, with the meaning of find's arguments. Zero bytes mean none. If `sort`, `limit` or
  // `projection` is set, there are no shard_stages.
  std::string filter;
  std::string projection;
  std::string sort;
  std::optional<std::int64_t> limit;
  // A BSON array, or zero bytes. A shard runs a new Pipeline of these stages over the documents of
  // each batch, finishes it and returns its output, so it holds nothing between batches. Any
  // division of the documents into batches is valid.
  std::string shard_stages;
  // A BSON array, or zero bytes. The router runs these over all that shards return.
  std::string router_stages;
  // False if the pipeline starts with $documents. The scan then reads one empty document.
  bool reads_collection = true;
};

// Validates `stages` and splits them. Stages that produce input ($collStats, $currentOp) are the
// caller's to remove first; other unsupported stages are refused by name.
Result<PipelinePlan> split_pipeline(DocumentView stages, const QueryContext& context = {});

// Divides the valid `stages`, without aliases, that follow a scan. Shards run those that treat each
// document by itself, then the first half of the next stage if it has one.
PipelinePlan divide_stages(std::span<const Field> stages);

// Returns the plan that runs the valid `stages` and then `plan`, whose projection must be valid in
// a $project.
Result<PipelinePlan> prepend_stages(DocumentView stages, const PipelinePlan& plan,
                                    const QueryContext& context);

// True for an error of split_pipeline that another collation may not give.
bool depends_on_collation(const Error& error);

// Plans the count command. The router's stages yield {n: <count>}, or nothing for a count of 0.
PipelinePlan plan_count(DocumentView filter);

// Plans the distinct command. The router's stages yield {_id: <value>} per value, in value order.
Result<PipelinePlan> plan_distinct(DocumentView filter, std::string_view path);

}  // namespace waybill::query
