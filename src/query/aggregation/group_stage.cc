#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "document/builder.h"
#include "document/key_encoding.h"
#include "query/aggregation/selection.h"
#include "query/aggregation/stage.h"
#include "query/expression/expression.h"
#include "query/spill/external_sorter.h"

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
  // Each input document is a whole group.
  bool emits_at_once = false;
  Collation collation;
};

// Emits groups in the order in which their keys first appeared, or after a spill in key order.
class GroupStage final : public Stage {
 public:
  GroupStage(GroupSpecification specification, const StageResources& resources)
      : specification_(std::move(specification)),
        memory_limit_bytes_(resources.memory_limit_bytes),
        sorter_("$group", resources) {}

  Status push(DocumentView document) override {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView key,
                     evaluate_expression(specification_.key, document, storage));
    ASSIGN_OR_RETURN(Group* const group, find_group(replace_missing_key(key)));
    RETURN_IF_ERROR(accumulate(*group, document, specification_.merges_states));
    if (specification_.emits_at_once) return flush_document();
    return memory_bytes_ <= memory_limit_bytes_ ? Status() : spill_groups();
  }

  bool holds_documents() const override { return !groups_.empty() || !sorter_.empty(); }

  Status flush_document() override {
    if (!sorter_.empty()) {
      RETURN_IF_ERROR(spill_groups());
      RETURN_IF_ERROR(merge_spilled_group());
    }
    return emit_nested(DocumentView(encode_group(take_group(), specification_.emits_states)));
  }

  bool is_saturated() const override { return false; }
  bool reads_fields() const override {
    return specification_.key.kind != Expression::Kind::constant ||
           std::ranges::any_of(specification_.fields, &GroupField::reads_fields);
  }
  std::size_t get_memory_bytes() const override {
    return memory_bytes_ + sorter_.get_memory_bytes();
  }

 private:
  struct Group {
    Value key;
    std::vector<std::unique_ptr<Accumulator>> accumulators;
    std::size_t memory_bytes = 0;
  };

  ValueView replace_missing_key(ValueView key) const {
    if (key.is_missing()) return document::null_value;
    const std::string& replacement = specification_.empty_key_replacement;
    const bool is_replaced = !replacement.empty() && key.is_document() && key.as_document().empty();
    return is_replaced ? DocumentView(replacement).as_value() : key;
  }

  Result<Group*> find_group(ValueView key) {
    if (groups_.empty()) return add_group(key);
    if (groups_.back().key.view().is_identical(key)) return &groups_.back();
    // A sole group needs no hash table.
    if (group_indexes_.empty()) group_indexes_.emplace(encode_key(groups_.front().key), 0);
    const auto [entry, is_new] = group_indexes_.try_emplace(encode_key(key), groups_.size());
    if (!is_new) return &groups_[entry->second];
    return add_group(key);
  }

  const std::string& encode_key(ValueView key) {
    encoded_key_.clear();
    document::append_key(encoded_key_, key, document::Direction::ascending,
                         specification_.collation);
    return encoded_key_;
  }

  Result<Group*> add_group(ValueView key) {
    Group& group = groups_.emplace_back(Group{Value(key)});
    group.memory_bytes = sizeof(Group) + sizeof(decltype(group_indexes_)::value_type) +
                         encoded_key_.size() + key.payload().size();
    for (const GroupField& field : specification_.fields) {
      ASSIGN_OR_RETURN(std::unique_ptr<Accumulator> accumulator, field.make_accumulator(key));
      group.memory_bytes +=
          group.accumulators.emplace_back(std::move(accumulator))->get_memory_bytes();
    }
    memory_bytes_ += group.memory_bytes;
    return &group;
  }

  // With `is_state`, `document` is a result of encode_group with states.
  Status accumulate(Group& group, DocumentView document, bool is_state) {
    Value storage;
    memory_bytes_ -= group.memory_bytes;
    // Each accumulator may copy a whole document, so the limit is checked between them.
    for (std::size_t index = 0;
         index < group.accumulators.size() && group.memory_bytes <= memory_limit_bytes_; ++index) {
      const GroupField& field = specification_.fields[index];
      Accumulator& accumulator = *group.accumulators[index];
      if (accumulator.is_saturated()) continue;
      group.memory_bytes -= accumulator.get_memory_bytes();
      if (is_state) {
        RETURN_IF_ERROR(accumulator.merge_state(document.get(field.name)));
      } else {
        ASSIGN_OR_RETURN(const ValueView value,
                         evaluate_expression(field.input, document, storage));
        RETURN_IF_ERROR(accumulator.add_document(document, value));
      }
      group.memory_bytes += accumulator.get_memory_bytes();
    }
    memory_bytes_ += group.memory_bytes;
    if (group.memory_bytes <= memory_limit_bytes_) return {};
    return make_memory_error("one group of $group", memory_limit_bytes_);
  }

  std::string encode_group(const Group& group, bool has_states) const {
    document::Builder result;
    result.append_value("_id", group.key);
    for (std::size_t index = 0; index < group.accumulators.size(); ++index) {
      const Accumulator& accumulator = *group.accumulators[index];
      result.append_value(specification_.fields[index].name,
                          has_states ? accumulator.get_state() : accumulator.get_result());
    }
    return result.finish();
  }

  // Removes the first group. No push may follow until none remains.
  Group take_group() {
    if (taken_count_ == 0) {
      group_indexes_ = decltype(group_indexes_)();
      std::string().swap(encoded_key_);
    }
    Group group = std::move(groups_[taken_count_++]);
    memory_bytes_ -= group.memory_bytes;
    if (taken_count_ == groups_.size()) {
      // Each of a pipeline's stages may hold up to the limit, so a finished one must hold nothing.
      groups_ = decltype(groups_)();
      taken_count_ = 0;
    }
    return group;
  }

  Status spill_groups() {
    while (!groups_.empty()) {
      const Group group = take_group();
      RETURN_IF_ERROR(sorter_.add_record(document::encode_key(group.key, specification_.collation),
                                         encode_group(group, true)));
    }
    return sorter_.spill_records();
  }

  // Combines the states of the least key into the only element of groups_.
  Status merge_spilled_group() {
    std::string key;
    while (!sorter_.empty()) {
      ASSIGN_OR_RETURN(const SortRecord record, sorter_.peek_record());
      if (groups_.empty()) {
        key = record.key;
        RETURN_IF_ERROR(add_group(DocumentView(record.value).get("_id")));
      } else if (record.key != key) {
        break;
      }
      RETURN_IF_ERROR(accumulate(groups_.front(), DocumentView(record.value), true));
      RETURN_IF_ERROR(sorter_.pop_record());
    }
    return {};
  }

  GroupSpecification specification_;
  std::size_t memory_limit_bytes_;
  std::vector<Group> groups_;
  std::size_t taken_count_ = 0;
  absl::flat_hash_map<std::string, std::size_t> group_indexes_;
  std::string encoded_key_;
  std::size_t memory_bytes_ = 0;
  // The states of spilled groups, by key and then in the order of their input.
  ExternalSorter sorter_;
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
  GroupField result{
      {[factory, collation = context.collation](ValueView) { return factory(collation); }},
      std::string(name)};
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
                                       const StageResources& resources) {
  if (!stage.value.is_document()) {
    return make_error(ErrorCode{15947}, "a group's fields must be specified in an object");
  }
  GroupSpecification specification{
      .emits_states = stage.name == partial_group_stage,
      .merges_states = stage.name == merge_groups_stage || stage.name == finish_group_stage,
      .emits_at_once = stage.name == finish_group_stage,
      .collation = context.collation};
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
  if (specification.merges_states)
    specification.key = {.kind = Expression::Kind::field_path, .path = "_id"};
  return std::make_unique<GroupStage>(std::move(specification), resources);
}

}  // namespace waybill::query
