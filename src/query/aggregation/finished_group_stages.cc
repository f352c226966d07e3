#include "query/aggregation/finished_group_stages.h"

#include <algorithm>

#include "document/builder.h"

namespace waybill::query {
namespace {

constexpr std::string_view marker_name = "finished";

class MarkStage final : public Stage {
 public:
  Status push(DocumentView document) override {
    return emit(DocumentView(document::Builder().append_document(marker_name, document).finish()));
  }
};

class DivertStage final : public Stage {
 public:
  void set_target(Stage& target) { target_ = &target; }

  Status push(DocumentView document) override {
    const auto [name, value] = document.get_first_field();
    const bool is_diverted = target_ != nullptr && name == marker_name && value.is_document();
    return is_diverted ? target_->push(value.as_document()) : emit(document);
  }
  bool is_saturated() const override { return target_ != nullptr && target_->is_saturated(); }

 private:
  Stage* target_ = nullptr;
};

class AcceptStage final : public Stage {
 public:
  Status push(DocumentView document) override { return emit(document); }
};

}  // namespace

StagePointer make_finished_group_stage(std::string_view name) {
  if (name == mark_finished_stage) return std::make_unique<MarkStage>();
  if (name == divert_finished_stage) return std::make_unique<DivertStage>();
  if (name == accept_finished_stage) return std::make_unique<AcceptStage>();
  return nullptr;
}

Status connect_finished_group_stages(std::span<const Field> fields,
                                     std::span<const StagePointer> stages) {
  if (fields.empty() || fields.front().name != divert_finished_stage) return {};
  const auto target = std::ranges::find(fields, accept_finished_stage, &Field::name);
  if (target == fields.end()) return make_unknown_stage_error(divert_finished_stage);
  static_cast<DivertStage&>(*stages.front())
      .set_target(*stages[static_cast<std::size_t>(target - fields.begin())]);
  return {};
}

}  // namespace waybill::query
