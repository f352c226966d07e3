#include "query/key_groups.h"

#include <algorithm>

#include "document/path.h"
#include "query/aggregation/finished_group_stages.h"
#include "query/aggregation/stage_analysis.h"
#include "query/aggregation/stage_list.h"

namespace waybill::query {
namespace {

// The added stages must not take a pipeline over its limit.
constexpr std::size_t max_router_stage_count = 500;
// A batch cannot end within a call of begin_document. The router finishes the groups beyond these.
constexpr std::size_t max_groups_per_key = 256;
constexpr std::size_t max_result_bytes_per_key = mebibyte;

}  // namespace

std::vector<std::string_view> list_group_key_paths(DocumentView shard_stages) {
  const Result<std::vector<Field>> stages = get_stage_fields(shard_stages);
  if (!stages.ok() || stages->empty() || stages->back().name != partial_group_stage) return {};
  std::vector<std::string_view> paths;
  const auto add_path = [&](ValueView expression) {
    if (const auto path = find_field_path(expression)) paths.push_back(*path);
  };
  const ValueView key = stages->back().value.as_document().get("_id");
  add_path(key);
  if (key.is_document() && !key.as_document().get_first_field().name.starts_with('$')) {
    for (const Field& field : key.as_document()) add_path(field.value);
  }
  for (const Field& stage : std::span(*stages).first(stages->size() - 1)) {
    if (stage.name == "$match") continue;
    const StageEffect effect = find_stage_effect(stage);
    std::erase_if(paths, [&](std::string_view path) {
      return !effect.preserves_field(document::split_path(path).head);
    });
  }
  return paths;
}

std::optional<KeyGroupPlan> plan_key_groups(DocumentView shard_stages, DocumentView router_stages,
                                            const document::ShardKeyPattern& pattern) {
  const std::vector<std::string_view> paths = list_group_key_paths(shard_stages);
  for (const auto& field : pattern.get_fields()) {
    if (std::ranges::find(paths, field.path) == paths.end()) return std::nullopt;
  }
  const Result<std::vector<Field>> stages = get_stage_fields(router_stages);
  if (!stages.ok() || stages->empty() || stages->size() > max_router_stage_count ||
      stages->front().name != merge_groups_stage) {
    return std::nullopt;
  }
  const std::span<const Field> later_stages = std::span(*stages).subspan(1);
  const PipelinePlan divided = divide_stages(later_stages);
  std::vector<Field> finishing = get_stage_fields(DocumentView(divided.shard_stages)).value();
  std::vector<Field> remaining = get_stage_fields(DocumentView(divided.router_stages)).value();
  // Only the router can suspend the expansion of a large group.
  if (std::ranges::find(finishing, "$unwind", &Field::name) != finishing.end()) {
    finishing.clear();
    remaining.assign(later_stages.begin(), later_stages.end());
  }
  const ValueView no_operand = DocumentView().as_value();
  std::vector<Field> on_router{{divert_finished_stage, no_operand}, stages->front()};
  on_router.insert(on_router.end(), finishing.begin(), finishing.end());
  on_router.push_back({accept_finished_stage, no_operand});
  on_router.insert(on_router.end(), remaining.begin(), remaining.end());
  finishing.insert(finishing.begin(), {finish_group_stage, stages->front().value});
  finishing.push_back({mark_finished_stage, no_operand});
  return KeyGroupPlan{encode_stages(finishing), encode_stages(on_router)};
}

Status GroupFinisher::begin_document(std::string_view shard_key, Pipeline& shard_stages,
                                     std::vector<std::string>& output) {
  if (key_count_ > 0 && shard_key == shard_key_) return {};
  shard_key_ = shard_key;
  // An earlier batch may have had documents of the first shard key.
  if (++key_count_ <= 2) return shard_stages.finish(output);
  states_.clear();
  RETURN_IF_ERROR(shard_stages.finish(states_));
  std::size_t result_bytes = 0;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (index >= max_groups_per_key || result_bytes >= max_result_bytes_per_key) {
      output.push_back(std::move(states_[index]));
      continue;
    }
    const std::size_t old_count = output.size();
    const std::size_t old_memory_bytes = stages_.get_memory_bytes();
    RETURN_IF_ERROR(stages_.push(DocumentView(states_[index]), output));
    result_bytes += std::max(stages_.get_memory_bytes(), old_memory_bytes) - old_memory_bytes;
    if (output.size() > old_count) result_bytes += output.back().size();
  }
  return {};
}

}  // namespace waybill::query
