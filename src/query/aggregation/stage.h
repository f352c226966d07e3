#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"
#include "query/spill/stage_resources.h"
#include "query/work_budget.h"

namespace waybill::query {

// Stages that split_pipeline generates. The two halves of $group exchange the accumulators' states.
inline constexpr std::string_view partial_group_stage = "$_partialGroup";
inline constexpr std::string_view merge_groups_stage = "$_mergeGroups";
// Emits the result of each state at once. No two states may have the same key.
inline constexpr std::string_view finish_group_stage = "$_finishGroup";
// $sample's halves exchange {rank: <random number>, document: <document>}.
inline constexpr std::string_view partial_sample_stage = "$_partialSample";
inline constexpr std::string_view merge_samples_stage = "$_mergeSamples";
// Emits {value: <value>} for each value that the distinct command finds at a path.
inline constexpr std::string_view distinct_values_stage = "$_distinctValues";
// Emits the distinct `_id` values of its input as {_id: <value>}, in ascending order.
inline constexpr std::string_view merge_distinct_stage = "$_mergeDistinct";

// One step of a pipeline. It passes its results to the next stage.
class Stage {
 public:
  virtual ~Stage() = default;

  void set_next(Stage* next) { next_ = next; }

  virtual Status push(DocumentView document) = 0;
  virtual bool holds_documents() const { return false; }
  // Emits the next document that the stage has held back. No push may follow. Requires
  // holds_documents().
  virtual Status flush_document() { return {}; }
  // True if the stage has more results of its last document. No push may precede resume().
  virtual bool is_suspended() const { return false; }
  // Emits more of those results. Requires that no later stage is suspended.
  virtual Status resume() { return {}; }
  // Adds to the work of the current call of the pipeline. Returns true if stages must suspend.
  virtual bool charge_step(std::size_t byte_count) { return next_->charge_step(byte_count); }
  // True if further input cannot change the pipeline's result.
  virtual bool is_saturated() const { return next_ != nullptr && next_->is_saturated(); }
  virtual bool reads_fields() const { return true; }
  virtual std::size_t get_memory_bytes() const { return 0; }
  // Returns the bytes that the $unwind stages from here on have produced so far.
  virtual std::uint64_t get_unwound_bytes() const {
    return next_ == nullptr ? 0 : next_->get_unwound_bytes();
  }

 protected:
  // Pushes `document` to the next stage. Each stage keeps its result until that call returns, so
  // this fails if those results together exceed a limit.
  Status emit(DocumentView document);
  // As emit, for a result that nests values of the input more deeply than the input does.
  Status emit_nested(DocumentView document);
  Stage& get_next() const { return *next_; }

 private:
  Stage* next_ = nullptr;
  // During push or a suspension: its document, and the size of the results that earlier stages
  // hold.
  const char* input_data_ = nullptr;
  std::size_t upstream_bytes_ = 0;
};

using StagePointer = std::unique_ptr<Stage>;

// Returns the one field of each element of a pipeline.
Result<std::vector<Field>> get_stage_fields(DocumentView stages);

Error make_unknown_stage_error(std::string_view stage_name);

// The argument of $limit or $skip.
Result<std::int64_t> parse_count_operand(const Field& stage);

// Stages that hold nothing: $match, $unwind, $skip, $limit, transformations, $_distinctValues.
// Returns null for any other name.
Result<StagePointer> parse_streaming_stage(const Field& stage, const QueryContext& context);

// $group and its halves.
Result<StagePointer> parse_group_stage(const Field& stage, const QueryContext& context,
                                       const StageResources& resources);

Result<StagePointer> parse_window_stage(ValueView operand, const QueryContext& context,
                                        const StageResources& resources);

StagePointer make_merge_distinct_stage(Collation collation, std::size_t memory_limit_bytes);

// $sort, $sample and its halves. A $sort keeps only its first `needed_count` documents, if given.
Result<StagePointer> parse_ordering_stage(const Field& stage, const QueryContext& context,
                                          std::optional<std::int64_t> needed_count,
                                          const StageResources& resources);

}  // namespace waybill::query
