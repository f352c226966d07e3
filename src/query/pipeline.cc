#include "query/pipeline.h"

#include <algorithm>

#include "document/validation.h"
#include "query/aggregation/bucket_stages.h"
#include "query/aggregation/finished_group_stages.h"
#include "query/aggregation/stage.h"
#include "query/aggregation/stage_list.h"
#include "query/aggregation/transformation.h"
#include "query/expression/expression.h"
#include "query/text/score_stages.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

// Of one document's intermediate results in all stages.
constexpr std::size_t max_intermediate_bytes = 400 * mebibyte;
// A node of a filter or an expression has about 100 bytes, and its BSON as few as 10.
constexpr std::size_t compiled_bytes_per_bson_byte = 10;

// The last stage of every pipeline: appends to the caller's vector.
class OutputStage final : public Stage {
 public:
  explicit OutputStage(std::size_t memory_limit_bytes) : memory_limit_bytes_(memory_limit_bytes) {}

  void begin_call(std::vector<std::string>& output) {
    output_ = &output;
    output_bytes_ = step_bytes_ = 0;
  }
  void set_max_step_bytes(std::size_t byte_count) { max_step_bytes_ = byte_count; }
  bool charge_step(std::size_t byte_count) override {
    step_bytes_ += byte_count;
    return step_bytes_ + output_bytes_ >= max_step_bytes_;
  }

  Status push(DocumentView document) override {
    RETURN_IF_ERROR(check_result_size(document.bytes(), max_output_document_bytes));
    // $unwind can turn one document into very many.
    output_bytes_ += document.bytes().size() + sizeof(std::string);
    if (output_bytes_ > 2 * memory_limit_bytes_)
      return make_memory_error("a result", memory_limit_bytes_);
    output_->emplace_back(document.bytes());
    return {};
  }

 private:
  std::size_t memory_limit_bytes_;
  std::vector<std::string>* output_ = nullptr;
  std::size_t output_bytes_ = 0;
  std::size_t step_bytes_ = 0;
  std::size_t max_step_bytes_ = SIZE_MAX;
};

Result<StagePointer> parse_stage(std::span<const Field> stages, const QueryContext& context,
                                 const StageResources& resources) {
  const Field& stage = stages.front();
  const std::string_view name = stage.name;
  if (name == "$group" || name == partial_group_stage || name == merge_groups_stage ||
      name == finish_group_stage) {
    return parse_group_stage(stage, context, resources);
  }
  if (name == "$bucketAuto") return parse_bucket_auto_stage(stage.value, context, resources);
  if (name == "$setWindowFields") return parse_window_stage(stage.value, context, resources);
  if (name == text::set_score_stage) return text::parse_score_stage(stage.value, context);
  if (name == merge_distinct_stage)
    return make_merge_distinct_stage(context.collation, resources.memory_limit_bytes);
  if (name == "$sort" || name == "$sample" || name == partial_sample_stage ||
      name == merge_samples_stage) {
    return parse_ordering_stage(stage, context, get_needed_count(stages.subspan(1)), resources);
  }
  ASSIGN_OR_RETURN(StagePointer streaming, parse_streaming_stage(stage, context));
  if (streaming) return streaming;
  if (StagePointer generated = make_finished_group_stage(name)) return generated;
  return make_unknown_stage_error(name);
}

// As in MongoDB, a transformation is not evaluated on the documents that a following $skip
// discards, so it cannot fail on them. It has one result for each input, so the order changes
// nothing else.
void defer_transformations(std::span<const Field> fields, std::span<StagePointer> stages) {
  // The transformations in [first, index) follow all $skip and $limit stages that have been seen.
  std::size_t first = 0;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string_view name = fields[index].name;
    if (name == "$skip" || name == "$limit") {
      const std::span moved = stages.subspan(first, index + 1 - first);
      std::ranges::rotate(moved, moved.end() - 1);
      ++first;
    } else if (!is_transformation_stage(name)) {
      first = index + 1;
    }
  }
}

}  // namespace

Error make_unknown_stage_error(std::string_view stage_name) {
  if (stage_name == "$merge" || stage_name == "$out") {
    return make_error(ErrorCode{40601},
                      "{} can only be the last stage of a command's pipeline, without explain",
                      stage_name);
  }
  return make_error(ErrorCode{40324}, "Unrecognized or unsupported pipeline stage name: '{}'",
                    stage_name);
}

Status Stage::emit(DocumentView document) {
  if (next_->is_saturated()) return {};
  const std::string_view bytes = document.bytes();
  const std::size_t byte_count = upstream_bytes_ + (bytes.data() == input_data_ ? 0 : bytes.size());
  if (byte_count > max_intermediate_bytes) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the stages' intermediate results for one document exceed {} bytes",
                      max_intermediate_bytes);
  }
  next_->input_data_ = bytes.data();
  next_->upstream_bytes_ = byte_count;
  Status status = next_->push(document);
  if (!next_->is_suspended()) next_->upstream_bytes_ = 0;
  return status;
}

Status Stage::emit_nested(DocumentView document) {
  RETURN_IF_ERROR(document::validate_result_depth(document));
  return emit(document);
}

Pipeline::Pipeline(std::vector<std::unique_ptr<Stage>> stages) : stages_(std::move(stages)) {
  for (std::size_t index = 1; index < stages_.size(); ++index) {
    stages_[index - 1]->set_next(stages_[index].get());
  }
}

Pipeline::Pipeline(Pipeline&&) noexcept = default;
Pipeline& Pipeline::operator=(Pipeline&&) noexcept = default;
Pipeline::~Pipeline() = default;

Result<Pipeline> Pipeline::compile(DocumentView stages, const QueryContext& context,
                                   const StageResources& resources) {
  const WorkBudget budget;
  const std::int64_t regex_budget_bytes = WorkBudget::get_remaining().regex_bytes;
  RETURN_IF_ERROR(validate_variables(context));
  ASSIGN_OR_RETURN(const std::string expanded, expand_stage_aliases(stages, context));
  ASSIGN_OR_RETURN(const std::vector<Field> fields, get_stage_fields(DocumentView(expanded)));
  std::vector<StagePointer> parsed;
  for (std::span remaining(fields); !remaining.empty(); remaining = remaining.subspan(1)) {
    ASSIGN_OR_RETURN(parsed.emplace_back(), parse_stage(remaining, context, resources));
  }
  RETURN_IF_ERROR(connect_finished_group_stages(fields, parsed));
  defer_transformations(fields, parsed);
  parsed.push_back(std::make_unique<OutputStage>(resources.memory_limit_bytes));
  Pipeline pipeline(std::move(parsed));
  pipeline.compiled_bytes_ =
      compiled_bytes_per_bson_byte * stages.bytes().size() +
      static_cast<std::size_t>(regex_budget_bytes - WorkBudget::get_remaining().regex_bytes);
  return pipeline;
}

Status Pipeline::push(DocumentView document, std::vector<std::string>& output) {
  const WorkBudget budget;
  static_cast<OutputStage&>(*stages_.back()).begin_call(output);
  return is_saturated() ? Status() : stages_.front()->push(document);
}

void Pipeline::allow_suspension(std::size_t max_step_bytes) {
  static_cast<OutputStage&>(*stages_.back()).set_max_step_bytes(max_step_bytes);
}

bool Pipeline::is_suspended() const { return std::ranges::any_of(stages_, &Stage::is_suspended); }

Status Pipeline::resume(std::vector<std::string>& output) {
  const WorkBudget budget;
  static_cast<OutputStage&>(*stages_.back()).begin_call(output);
  const auto stage = std::ranges::find_if(stages_.rbegin(), stages_.rend(), &Stage::is_suspended);
  CHECK(stage != stages_.rend(), "none of {} stages is suspended", stages_.size());
  return (*stage)->resume();
}

Status Pipeline::finish(std::vector<std::string>& output) {
  static_cast<OutputStage&>(*stages_.back()).begin_call(output);
  while (holds_documents()) RETURN_IF_ERROR(flush_first_holder());
  return {};
}

Status Pipeline::flush_document(std::vector<std::string>& output) {
  static_cast<OutputStage&>(*stages_.back()).begin_call(output);
  return flush_first_holder();
}

Status Pipeline::flush_first_holder() {
  const WorkBudget budget;
  const auto stage = std::ranges::find_if(stages_, &Stage::holds_documents);
  CHECK(stage != stages_.end(), "none of {} stages holds a document", stages_.size());
  return (*stage)->flush_document();
}

bool Pipeline::holds_documents() const {
  return std::ranges::any_of(stages_, &Stage::holds_documents);
}

bool Pipeline::is_saturated() const { return stages_.front()->is_saturated(); }

bool Pipeline::reads_fields() const { return stages_.front()->reads_fields(); }

std::size_t Pipeline::get_memory_bytes() const {
  std::size_t byte_count = 0;
  for (const StagePointer& stage : stages_) byte_count += stage->get_memory_bytes();
  return byte_count;
}

}  // namespace waybill::query
