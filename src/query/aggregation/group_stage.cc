#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "document/builder.h"
#include "document/key_encoding.h"
#include "query/aggregation/selection.h"
#include "query/aggregation/stage.h"
#include "query/expression/expression.h"

namespace waybill::query {
namespace {

struct GroupField : AccumulatorCall {
  std::string name;
  // False if the result depends only on the number of documents.
  bool reads_fields = true;
};

struct GroupSpecification {
  Expression key;
  // If `key` is a document of one field: that document with null, which stands for a missing value.
  std::string empty_key_replacement;
  std::vector<GroupField> fields;
  // Whether the output, or the input, holds accumulator states in place of values.
  bool emits_states = false;
  bool merges_states = false;
};

// Emits groups in the order in which their keys first appeared.
class GroupStage final : public Stage {
 public:
  GroupStage(GroupSpecification specification, std::size_t memory_limit_bytes)
      : specification_(std::move(specification)), memory_limit_bytes_(memory_limit_bytes) {}

  Status push(DocumentView document) override {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView key,
                     evaluate_expression(specification_.key, document, storage));
    ASSIGN_OR_RETURN(Group* const found, find_group(replace_missing_key(key)));
    Group& group = *found;
    // Each accumulator may copy a whole document, so the limit is checked between them.
    for (std::size_t index = 0;
         index < group.accumulators.size() && memory_bytes_ <= memory_limit_bytes_; ++index) {
      const GroupField& field = specification_.fields[index];
      Accumulator& accumulator = *group.accumulators[index];
      if (accumulator.is_saturated()) continue;
      ASSIGN_OR_RETURN(const ValueView value, evaluate_expression(field.input, document, storage));
      memory_bytes_ -= accumulator.get_memory_bytes();
      RETURN_IF_ERROR(specification_.merges_states ? accumulator.merge_state(value)
                                                   : accumulator.add_document(document, value));
      memory_bytes_ += accumulator.get_memory_bytes();
    }
    return memory_bytes_ <= memory_limit_bytes_ ? Status()
                                                : make_memory_error("$group", memory_limit_bytes_);
  }

  bool holds_documents() const override { return !groups_.empty(); }

  Status flush_document() override {
    if (flushed_count_ == 0) {
      group_indexes_ = decltype(group_indexes_)();
      std::string().swap(encoded_key_);
    }
    const Group group = std::move(groups_[flushed_count_++]);
    if (flushed_count_ == groups_.size()) {
      // Each of a pipeline's stages may hold up to the limit, so a finished one must hold nothing.
      groups_ = decltype(groups_)();
      memory_bytes_ = 0;
    }
    document::Builder result;
    result.append_value("_id", group.key);
    for (std::size_t index = 0; index < group.accumulators.size(); ++index) {
      Accumulator& accumulator = *group.accumulators[index];
      result.append_value(specification_.fields[index].name, specification_.emits_states
                                                                 ? accumulator.get_state()
                                                                 : accumulator.get_result());
    }
    return emit(DocumentView(result.finish()));
  }

  bool is_saturated() const override { return false; }
  bool reads_fields() const override {
    return specification_.key.kind != Expression::Kind::constant ||
           std::ranges::any_of(specification_.fields, &GroupField::reads_fields);
  }
  std::size_t get_memory_bytes() const override { return memory_bytes_; }

 private:
  struct Group {
    Value key;
    std::vector<std::unique_ptr<Accumulator>> accumulators;
  };

  ValueView replace_missing_key(ValueView key) const {
    if (key.is_missing()) return document::null_value;
    const std::string& replacement = specification_.empty_key_replacement;
    const bool is_replaced = !replacement.empty() && key.is_document() && key.as_document().empty();
    return is_replaced ? DocumentView(replacement).as_value() : key;
  }

  Result<Group*> find_group(ValueView key) {
    if (!groups_.empty() && groups_.back().key.view().is_identical(key)) return &groups_.back();
    encoded_key_.clear();
    document::append_key(encoded_key_, key);
    const auto [entry, is_new] = group_indexes_.try_emplace(encoded_key_, groups_.size());
    if (!is_new) return &groups_[entry->second];
    Group& group = groups_.emplace_back(Group{Value(key)});
    memory_bytes_ += sizeof(Group) + sizeof(*entry) + encoded_key_.size() + key.payload().size();
    for (const GroupField& field : specification_.fields) {
      ASSIGN_OR_RETURN(std::unique_ptr<Accumulator> accumulator, field.make_accumulator(key));
      memory_bytes_ += group.accumulators.emplace_back(std::move(accumulator))->get_memory_bytes();
    }
    return &group;
  }

  GroupSpecification specification_;
  std::size_t memory_limit_bytes_;
  std::vector<Group> groups_;
  std::size_t flushed_count_ = 0;
  absl::flat_hash_map<std::string, std::size_t> group_indexes_;
  std::string encoded_key_;
  std::size_t memory_bytes_ = 0;
};

Status parse_group_key(ValueView key, const QueryContext& context,
                       GroupSpecification& specification) {
  const DocumentView fields = key.is_document() ? key.as_document() : DocumentView();
  const std::string_view first_name = fields.get_first_field().name;
  if (!first_name.starts_with('$')) {
    for (const auto& [name, value] : fields) {
      if (!value.is_number() && !value.is_boolean()) continue;
      return make_error(ErrorCode{17390},
                        "$group does not support inclusion-style expressions, such as '{}' in _id",
                        name);
    }
    if (fields.count_fields() == 1) {
      specification.empty_key_replacement = document::Builder().append_null(first_name).finish();
    }
  }
  ASSIGN_OR_RETURN(specification.key, parse_expression(key, context));
  return {};
}

Result<GroupField> parse_group_field(const Field& field, const QueryContext& context) {
  const auto& [name, value] = field;
  if (!value.is_document() || !value.as_document().get_first_field().name.starts_with('$')) {
    return make_error(ErrorCode{40234}, "The field '{}' must be an accumulator object", name);
  }
  if (name.find('.') != std::string_view::npos || name.starts_with('$') || name.empty()) {
    return make_error(ErrorCode{name.starts_with('$') ? 40236 : 40235},
                      "The field name '{}' cannot be empty, contain '.' or start with '$'", name);
  }
  if (value.as_document().count_fields() != 1) {
    return make_error(ErrorCode{40238}, "The field '{}' must specify one accumulator", name);
  }
  const auto [accumulator_name, operand] = value.as_document().get_first_field();
  if (operand.is_array()) {
    return make_error(ErrorCode{40237}, "The {} accumulator is a unary operator", accumulator_name);
  }
  ASSIGN_OR_RETURN(std::optional<AccumulatorCall> selection,
                   parse_selection(accumulator_name, operand, context));
  if (selection) return GroupField{*std::move(selection), std::string(name)};
  const AccumulatorFactory factory = find_accumulator(accumulator_name);
  if (factory == nullptr) {
    return make_error(ErrorCode{15952}, "unknown or unsupported group operator '{}'",
                      accumulator_name);
  }
  GroupField result{{[factory](ValueView) { return factory(); }}, std::string(name)};
  if (accumulator_name != "$count") {
    ASSIGN_OR_RETURN(result.input, parse_expression(operand, context));
  } else if (operand.is_identical(DocumentView().as_value())) {
    result.input.constant = Value::make_int32(1);
  } else {
    return make_error(ErrorCode::type_mismatch, "$count takes no arguments, i.e. $count:{{}}");
  }
  result.reads_fields = result.input.kind != Expression::Kind::constant;
  return result;
}

}  // namespace

Result<StagePointer> parse_group_stage(const Field& stage, const QueryContext& context,
                                       std::size_t memory_limit_bytes) {
  if (!stage.value.is_document()) {
    return make_error(ErrorCode{15947}, "a group's fields must be specified in an object");
  }
  GroupSpecification specification{.emits_states = stage.name == partial_group_stage,
                                   .merges_states = stage.name == merge_groups_stage};
  for (const Field& field : stage.value.as_document()) {
    if (field.name == "_id") {
      RETURN_IF_ERROR(parse_group_key(field.value, context, specification));
    } else {
      ASSIGN_OR_RETURN(specification.fields.emplace_back(), parse_group_field(field, context));
    }
  }
  if (stage.value.as_document().get("_id").is_missing()) {
    return make_error(ErrorCode{15955}, "a group specification must include an _id");
  }
  if (specification.merges_states) {
    specification.key = {.kind = Expression::Kind::field_path, .path = "_id"};
    for (GroupField& field : specification.fields) {
      field.input = {.kind = Expression::Kind::field_path, .path = field.name};
    }
  }
  return std::make_unique<GroupStage>(std::move(specification), memory_limit_bytes);
}

}  // namespace waybill::query
