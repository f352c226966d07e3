// $lookup, and the arguments of $unionWith.

#include <algorithm>

#include "query/aggregation/stage.h"
#include "query/aggregation/stage_analysis.h"
#include "query/aggregation/stage_list.h"
#include "query/expression/expression.h"
#include "query/join/foreign_table.h"
#include "query/path_values.h"

namespace waybill::query {
namespace {

constexpr ErrorCode results_too_large{4568};

struct LookupSpecification {
  std::string local_path;
  std::string foreign_path;
  std::string output_path;
  // A BSON array, or no bytes.
  std::string stages;
  // Each has its variable's name in Expression::field_name.
  std::vector<Expression> variables;
  // The pipeline draws no random numbers.
  bool is_repeatable = true;
  bool is_followed_by_unwind = false;
};

class Lookup final : public Join {
 public:
  Lookup(std::string_view collection, LookupSpecification specification,
         const QueryContext& context)
      : specification_(std::move(specification)), table_(context, specification_.foreign_path) {
    set_collection(collection);
  }

  Result<std::optional<Subquery>> take_subquery() override { return table_.take_subquery(); }

  Status add_result(std::size_t subquery_id, DocumentView document) override {
    RETURN_IF_ERROR(table_.add_result(subquery_id, document));
    return {};
  }

  Status emit_partial_output(std::vector<std::string>& output) override {
    // A document could be among the results of two subqueries.
    if (!specification_.is_followed_by_unwind || table_.get_subquery_count() > 1) return {};
    const std::vector<std::string_view> rows = list_rows(get_first_input());
    if (rows.empty()) return {};
    RETURN_IF_ERROR(emit_rows(get_first_input(), rows, output));
    table_.clear_rows();
    has_partial_output_ = true;
    return {};
  }

  Error make_memory_error(std::size_t limit_bytes) const override {
    return make_error(results_too_large,
                      "the documents of '{}' that match one input document exceed {} bytes; "
                      "follow $lookup by an $unwind of '{}' without includeArrayIndex",
                      get_collection(), limit_bytes, specification_.output_path);
  }

 private:
  Status request_results(DocumentView input) override {
    if (specification_.stages.empty()) {
      for (const ValueView value : list_local_values(input)) table_.request_value(value);
      return {};
    }
    document::Builder variables;
    for (const Expression& variable : specification_.variables) {
      Value storage;
      ASSIGN_OR_RETURN(const ValueView value, evaluate_expression(variable, input, storage));
      append_constant_variable(variables, variable.field_name, value);
      if (variables.size() > document::max_document_bytes) {
        return make_error(ErrorCode::bson_object_too_large,
                          "the variables of $lookup exceed {} bytes", document::max_document_bytes);
      }
    }
    const std::string definitions = variables.finish();
    ASSIGN_OR_RETURN(std::string stages, make_stages(input));
    ASSIGN_OR_RETURN(const std::size_t list_id,
                     table_.request_pipeline(std::move(stages), DocumentView(definitions),
                                             specification_.is_repeatable));
    list_ids_.push_back(list_id);
    return {};
  }

  Status emit_results(DocumentView input, std::vector<std::string>& output) override {
    const std::vector<std::string_view> rows = list_rows(input);
    if (!list_ids_.empty()) list_ids_.pop_front();
    return rows.empty() && has_partial_output_ ? Status() : emit_rows(input, rows, output);
  }

  void clear_results() override {
    table_.clear();
    list_ids_.clear();
    has_partial_output_ = false;
  }

  std::size_t get_result_bytes() const override { return table_.get_memory_bytes(); }

  std::vector<ValueView> list_local_values(DocumentView input) const {
    std::vector<ValueView> values = list_leaf_values(input, specification_.local_path);
    if (values.empty()) values.push_back(document::null_value);
    return values;
  }

  // Returns the pipeline, after the equality of localField and foreignField if there is one.
  Result<std::string> make_stages(DocumentView input) const {
    if (specification_.local_path.empty()) return specification_.stages;
    document::Builder stages = document::Builder::make_array();
    stages.begin_document("").begin_document("$match").begin_array("$or");
    std::vector<ValueView> values = list_local_values(input);
    // A single value remains an equality.
    const auto operands = std::ranges::stable_partition(
        values, [&](ValueView value) { return values.size() == 1 || !is_in_operand(value); });
    // Each branch repeats the path.
    for (const ValueView value : std::ranges::subrange(values.begin(), operands.begin())) {
      stages.begin_document("").begin_document(specification_.foreign_path);
      stages.append_value("$eq", value).end_nested().end_nested();
      if (stages.size() > max_output_document_bytes) {
        return make_error(ErrorCode::bson_object_too_large,
                          "the filter for the values of $lookup.localField exceeds {} bytes",
                          max_output_document_bytes);
      }
    }
    if (!operands.empty()) {
      stages.begin_document("").begin_document(specification_.foreign_path).begin_array("$in");
      for (const ValueView value : operands) stages.append_value("", value);
      stages.end_nested().end_nested().end_nested();
    }
    stages.end_nested().end_nested().end_nested();
    document::Builder result = document::Builder::make_array();
    const DocumentView own_stages(specification_.stages);
    auto stage = own_stages.begin();
    if (get_collection().empty()) {
      result.append_field(*stage);
      ++stage;
    }
    result.append_field(DocumentView(stages.finish()).get_first_field());
    for (; stage != own_stages.end(); ++stage) result.append_field(*stage);
    return result.finish();
  }

  std::vector<std::string_view> list_rows(DocumentView input) const {
    if (!specification_.stages.empty()) {
      const ForeignTable::Rows rows = table_.get_rows(list_ids_.front());
      return {rows.begin(), rows.end()};
    }
    return table_.list_matching_rows(list_local_values(input));
  }

  Status emit_rows(DocumentView input, ForeignTable::Rows rows,
                   std::vector<std::string>& output) const {
    ASSIGN_OR_RETURN(std::string result,
                     attach_rows(input, specification_.output_path, rows, results_too_large));
    output.push_back(std::move(result));
    return {};
  }

  LookupSpecification specification_;
  ForeignTable table_;
  // With a pipeline: of each input document.
  std::deque<std::size_t> list_ids_;
  bool has_partial_output_ = false;
};

Status check_collection(std::string_view stage_name, const NestedPipeline& pipeline,
                        bool has_collection) {
  if (has_collection && pipeline.collection.empty()) {
    return make_error(ErrorCode::invalid_namespace, "the collection of {} has an empty name",
                      stage_name);
  }
  if (has_collection != starts_with_documents(pipeline.stages)) return {};
  if (has_collection) {
    return make_error(ErrorCode::invalid_namespace,
                      "{} cannot have both a collection and a $documents stage", stage_name);
  }
  return make_error(ErrorCode::failed_to_parse,
                    "{} requires a collection, or a pipeline that starts with $documents",
                    stage_name);
}

bool is_plain_unwind(const Field& stage, std::string_view path) {
  if (stage.name != "$unwind") return false;
  if (!stage.value.is_document()) return find_field_path(stage.value) == path;
  const DocumentView options = stage.value.as_document();
  return find_field_path(options.get("path")) == path &&
         options.get("includeArrayIndex").is_missing();
}

Result<std::string> parse_path_argument(ValueView value) {
  if (value.is_missing()) return std::string();
  RETURN_IF_ERROR(validate_field_path(value.as_string()));
  return std::string(value.as_string());
}

}  // namespace

bool may_draw_random_numbers(DocumentView stages) {
  return stages.bytes().find("$rand") != std::string_view::npos ||
         stages.bytes().find("$sample") != std::string_view::npos;
}

Result<NestedPipeline> parse_lookup_pipeline(ValueView operand) {
  if (!operand.is_document())
    return make_error(ErrorCode::failed_to_parse, "the $lookup specification must be an object");
  NestedPipeline pipeline;
  const DocumentView arguments = operand.as_document();
  for (const auto& [name, value] : arguments) {
    if (name == "pipeline") {
      if (!value.is_array())
        return make_error(ErrorCode::type_mismatch, "$lookup.pipeline must be an array");
      pipeline.stages = value.as_document();
    } else if (name == "let") {
      if (!value.is_document())
        return make_error(ErrorCode::failed_to_parse, "$lookup.let must be an object");
      for (const Field& variable : value.as_document())
        pipeline.variable_names.push_back(variable.name);
    } else if (name != "from" && name != "as" && name != "localField" && name != "foreignField") {
      return make_error(ErrorCode::failed_to_parse, "unknown argument to $lookup: {}", name);
    } else if (!value.is_string()) {
      return make_error(ErrorCode::failed_to_parse, "$lookup.{} must be a string", name);
    } else if (name == "from") {
      pipeline.collection = value.as_string();
    }
  }
  const auto has_argument = [&](std::string_view name) {
    const ValueView value = arguments.get(name);
    return value.is_string() ? name == "from" || !value.as_string().empty() : !value.is_missing();
  };
  RETURN_IF_ERROR(check_collection("$lookup", pipeline, has_argument("from")));
  if (!has_argument("as")) return make_error(ErrorCode::failed_to_parse, "$lookup requires 'as'");
  if (has_argument("localField") != has_argument("foreignField") ||
      (!has_argument("localField") && !has_argument("pipeline"))) {
    return make_error(ErrorCode::failed_to_parse,
                      "$lookup requires 'pipeline', or both 'localField' and 'foreignField'");
  }
  if (has_argument("let") && !has_argument("pipeline"))
    return make_error(ErrorCode::failed_to_parse, "$lookup with 'let' requires 'pipeline'");
  return pipeline;
}

Result<NestedPipeline> parse_union_pipeline(ValueView operand) {
  NestedPipeline pipeline;
  bool has_collection = operand.is_string();
  if (has_collection) {
    pipeline.collection = operand.as_string();
  } else if (!operand.is_document()) {
    return make_error(ErrorCode::failed_to_parse, "$unionWith requires a string or an object");
  }
  for (const auto& [name, value] : has_collection ? DocumentView() : operand.as_document()) {
    if (name == "coll" && value.is_string()) {
      pipeline.collection = value.as_string();
      has_collection = true;
    } else if (name == "pipeline" && value.is_array()) {
      pipeline.stages = value.as_document();
    } else if (name != "coll" && name != "pipeline") {
      return make_error(ErrorCode{40415}, "BSON field '$unionWith.{}' is an unknown field.", name);
    } else if (!value.is_nullish()) {
      return make_error(ErrorCode::type_mismatch, "$unionWith.{} has the wrong type {}", name,
                        document::get_type_name(value.type()));
    }
  }
  RETURN_IF_ERROR(check_collection("$unionWith", pipeline, has_collection));
  return pipeline;
}

Result<std::unique_ptr<Join>> compile_lookup(std::span<const Field> stages,
                                             const QueryContext& context) {
  ASSIGN_OR_RETURN(const NestedPipeline pipeline, parse_lookup_pipeline(stages.front().value));
  const DocumentView arguments = stages.front().value.as_document();
  LookupSpecification specification;
  ASSIGN_OR_RETURN(specification.local_path, parse_path_argument(arguments.get("localField")));
  ASSIGN_OR_RETURN(specification.foreign_path, parse_path_argument(arguments.get("foreignField")));
  ASSIGN_OR_RETURN(specification.output_path, parse_path_argument(arguments.get("as")));
  const std::string_view bytes = pipeline.stages.bytes();
  if (!pipeline.stages.empty() || specification.local_path.empty()) specification.stages = bytes;
  specification.is_repeatable = !may_draw_random_numbers(pipeline.stages);
  for (const auto& [name, value] : arguments.get("let").as_document()) {
    ASSIGN_OR_RETURN(specification.variables.emplace_back(), parse_expression(value, context));
    specification.variables.back().field_name = name;
  }
  specification.is_followed_by_unwind =
      stages.size() > 1 && is_plain_unwind(stages[1], specification.output_path);
  return std::make_unique<Lookup>(pipeline.collection, std::move(specification), context);
}

}  // namespace waybill::query
