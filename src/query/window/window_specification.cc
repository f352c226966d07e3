#include "query/window/window_specification.h"

#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"
#include "document/path.h"
#include "query/aggregation/selection.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"
#include "query/name_table.h"
#include "query/window/pair_accumulators.h"

namespace waybill::query {
namespace {

using document::Builder;
using Feeding = WindowFunction::Feeding;
using Kind = WindowFunction::Kind;

constexpr auto unit_milliseconds = make_name_table<std::int64_t>({
    {"millisecond", 1},
    {"second", 1000},
    {"minute", 60'000},
    {"hour", 3'600'000},
    {"day", 86'400'000},
    {"week", 604'800'000},
    {"month", 0},
    {"quarter", 0},
    {"year", 0},
});

constexpr auto rank_kinds = make_name_table<Kind>({
    {"$documentNumber", Kind::document_number},
    {"$rank", Kind::rank},
    {"$denseRank", Kind::dense_rank},
});

template <typename... Arguments>
Error make_parse_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::failed_to_parse, format, std::forward<Arguments>(arguments)...);
}

// Returns zero for a unit of varying length.
Result<std::int64_t> parse_unit(ValueView unit) {
  const std::int64_t* const milliseconds =
      unit.is_string() ? find_by_name(unit_milliseconds, unit.as_string()) : nullptr;
  if (milliseconds != nullptr) return *milliseconds;
  return make_parse_error("unit={} is not a unit of time", document::format_value(unit));
}

class FunctionParser {
 public:
  FunctionParser(const Sort& sort, const QueryContext& context) : sort_(sort), context_(context) {}

  Result<WindowFunction> parse(const Field& output) {
    if (!output.value.is_document())
      return make_parse_error("$setWindowFields.output.{} must be an object", output.name);
    RETURN_IF_ERROR(validate_field_path(output.name));
    function_.output_path = output.name;
    for (const auto& [name, value] : output.value.as_document()) {
      if (name == "window") {
        window_ = value;
      } else if (!name.starts_with('$') || !name_.empty()) {
        return make_parse_error("the window function of '{}' has the unknown argument {}",
                                output.name, name);
      } else {
        name_ = name;
        operand_ = value;
      }
    }
    RETURN_IF_ERROR(parse_call());
    return std::move(function_);
  }

 private:
  Status parse_call() {
    if (const Kind* kind = find_by_name(rank_kinds, name_)) return parse_rank(*kind);
    if (name_ == "$shift") return parse_shift();
    if (name_ == "$expMovingAvg") return parse_exponential_average();
    if (name_ == "$locf" || name_ == "$linearFill") return parse_fill();
    if (name_ == "$derivative" || name_ == "$integral") return parse_calculus();
    RETURN_IF_ERROR(parse_bounds());
    return parse_accumulator();
  }

  Result<Value> parse_constant(ValueView specification, std::string_view description) const {
    ASSIGN_OR_RETURN(Expression expression, parse_expression(specification, context_));
    if (expression.kind == Expression::Kind::constant) return std::move(expression.constant);
    return make_parse_error("{} must be a constant", description);
  }

  Status refuse_window(ErrorCode code = ErrorCode::failed_to_parse) const {
    return window_.is_missing() ? Status() : make_error(code, "{} accepts no window", name_);
  }

  Status require_one_sort_field(ErrorCode code = ErrorCode::failed_to_parse) const {
    if (sort_.get_fields().size() == 1) return {};
    return make_error(code, "{} requires a sortBy with exactly one field", name_);
  }

  Result<std::vector<ValueView>> match_arguments(const Parameters& parameters) const {
    constexpr int code = static_cast<int>(ErrorCode::failed_to_parse);
    return match_parameters(define_named_operator(name_, nullptr, parameters, code, code),
                            operand_);
  }

  std::string get_sorted_path() const { return "$" + sort_.get_fields().front().path; }

  Status parse_rank(Kind kind) {
    function_.kind = kind;
    RETURN_IF_ERROR(refuse_window(ErrorCode{5371601}));
    if (!operand_.is_identical(DocumentView().as_value()))
      return make_error(ErrorCode{5371603}, "{} must have the value {{}}", name_);
    return require_one_sort_field(ErrorCode{5371602});
  }

  Status parse_shift() {
    function_.kind = Kind::shift;
    RETURN_IF_ERROR(refuse_window());
    ASSIGN_OR_RETURN(const auto arguments,
                     match_arguments({{{"output", 9}, {"by", 9}, {"default"}}}));
    ASSIGN_OR_RETURN(function_.input, parse_expression(arguments[0], context_));
    const std::optional<std::int32_t> offset = to_exact_int32(arguments[1]);
    if (!offset) return make_parse_error("$shift.by must be a 32-bit integer");
    function_.offset = *offset;
    ASSIGN_OR_RETURN(function_.parameter,
                     parse_constant(arguments[2].is_missing() ? document::null_value : arguments[2],
                                    "$shift.default"));
    return sort_.empty() ? make_parse_error("$shift requires a sortBy") : Status();
  }

  Status parse_exponential_average() {
    function_.kind = Kind::exponential_average;
    RETURN_IF_ERROR(refuse_window());
    ASSIGN_OR_RETURN(const auto arguments, match_arguments({{{"input", 9}, {"N"}, {"alpha"}}}));
    ASSIGN_OR_RETURN(function_.input, parse_expression(arguments[0], context_));
    const ValueView count = arguments[1];
    const ValueView alpha = arguments[2];
    if (alpha.is_missing() && count.to_exact_int64() > 0) {
      function_.parameter = Value::make_double(2 / (count.to_double() + 1));
    } else if (count.is_missing() && alpha.is_number() && alpha.to_double() > 0 &&
               alpha.to_double() < 1) {
      function_.parameter = Value::make_double(alpha.to_double());
    } else {
      return make_parse_error(
          "$expMovingAvg requires either a positive integer N, or an alpha between 0 and 1");
    }
    return sort_.empty() ? make_parse_error("$expMovingAvg requires a sortBy") : Status();
  }

  Status parse_fill() {
    function_.kind = name_ == "$locf" ? Kind::last_value : Kind::linear_fill;
    RETURN_IF_ERROR(refuse_window());
    ASSIGN_OR_RETURN(function_.input, parse_expression(operand_, context_));
    return name_ == "$locf" ? Status() : require_one_sort_field(ErrorCode{605001});
  }

  Status parse_calculus() {
    ASSIGN_OR_RETURN(const auto arguments, match_arguments({{{"input", 9}, {"unit"}}}));
    RETURN_IF_ERROR(require_one_sort_field());
    RETURN_IF_ERROR(parse_bounds());
    const bool is_derivative = name_ == "$derivative";
    if (!arguments[1].is_missing()) {
      ASSIGN_OR_RETURN(const std::int64_t milliseconds, parse_unit(arguments[1]));
      if (milliseconds == 0)
        return make_error(ErrorCode{5490710}, "the unit of {} must be a week or less", name_);
      function_.parameter = Value::make_int64(milliseconds);
    }
    if (is_derivative) {
      function_.kind = Kind::derivative;
      ASSIGN_OR_RETURN(function_.input, parse_expression(arguments[0], context_));
      return window_.is_missing() ? make_parse_error("$derivative requires a window") : Status();
    }
    function_.make_accumulator = [unit_ms = function_.parameter](ValueView) {
      return make_integral_accumulator(unit_ms);
    };
    const std::string point = Builder::make_array()
                                  .append_string("", get_sorted_path())
                                  .append_value("", arguments[0])
                                  .finish();
    ASSIGN_OR_RETURN(function_.input,
                     parse_expression(DocumentView(point).as_array_value(), context_));
    return {};
  }

  Status parse_accumulator() {
    ASSIGN_OR_RETURN(std::optional<AccumulatorCall> selection,
                     parse_selection(name_, operand_, context_));
    if (selection) {
      function_.make_accumulator = std::move(selection->make_accumulator);
      function_.input = std::move(selection->input);
      const bool has_sort = name_.starts_with("$top") || name_.starts_with("$bottom");
      if (has_sort) function_.feeding = Feeding::states;
      if (name_ == "$median" || name_ == "$percentile") function_.feeding = Feeding::values;
      return {};
    }
    if (name_ == "$covariancePop" || name_ == "$covarianceSamp") {
      function_.make_accumulator = [is_sample = name_ == "$covarianceSamp"](ValueView) {
        return make_covariance_accumulator(is_sample);
      };
    } else if (const AccumulatorFactory factory = find_accumulator(name_);
               factory != nullptr && name_ != "$mergeObjects") {
      function_.make_accumulator = [factory, collation = context_.collation](ValueView) {
        return factory(collation);
      };
    } else {
      return make_parse_error("unknown or unsupported window function '{}' for '{}'", name_,
                              function_.output_path);
    }
    if (name_ == "$push" || name_ == "$addToSet") function_.feeding = Feeding::values;
    if (name_ != "$count") {
      ASSIGN_OR_RETURN(function_.input, parse_expression(operand_, context_));
    } else if (operand_.is_identical(DocumentView().as_value())) {
      function_.input.constant = Value::make_int32(1);
    } else {
      return make_parse_error("$count must have the value {{}}");
    }
    return {};
  }

  // Returns a missing value for "unbounded".
  Result<Value> parse_bound(ValueView bound, bool requires_integer) const {
    if (bound.is_string() && bound.as_string() == "unbounded") return Value();
    if (bound.is_string() && bound.as_string() == "current") return Value::make_int32(0);
    if (!bound.is_string()) {
      ASSIGN_OR_RETURN(Value value, parse_constant(bound, "the bound of a window"));
      if (requires_integer ? value.view().to_exact_int64().has_value() : value.view().is_number())
        return value;
    }
    return make_parse_error("the bound of a window must be 'unbounded', 'current' or {}, not {}",
                            requires_integer ? "an integer" : "a number",
                            document::format_value(bound));
  }

  Result<std::optional<Expression>> make_range_bound(ValueView offset, ValueView unit) const {
    if (offset.is_missing()) return std::nullopt;
    Builder sum;
    if (unit.is_missing()) {
      sum.begin_array("$add").append_string("", get_sorted_path()).append_value("", offset);
    } else {
      sum.begin_document("$dateAdd").append_string("startDate", get_sorted_path());
      sum.append_value("unit", unit).append_value("amount", offset);
    }
    ASSIGN_OR_RETURN(
        Expression bound,
        parse_expression(DocumentView(sum.end_nested().finish()).as_value(), context_));
    return std::optional(std::move(bound));
  }

  Status parse_bounds() {
    if (window_.is_missing()) return {};
    ASSIGN_OR_RETURN(
        const auto arguments,
        match_parameters(
            define_named_operator("window", nullptr, {{{"documents"}, {"range"}, {"unit"}}}, 9, 9),
            window_));
    const ValueView unit = arguments[2];
    const bool is_range = !arguments[1].is_missing();
    if (is_range ? !arguments[0].is_missing() : !unit.is_missing())
      return make_parse_error("a window has either 'documents', or 'range' and optionally 'unit'");
    const ValueView pair = arguments[is_range ? 1 : 0];
    if (pair.is_missing()) return {};
    if (!pair.is_array() || pair.as_document().count_fields() != 2)
      return make_parse_error("the bounds of a window must be an array of two elements");
    if (!unit.is_missing()) RETURN_IF_ERROR(parse_unit(unit));
    const bool requires_integer = !is_range || !unit.is_missing();
    ASSIGN_OR_RETURN(const Value lower, parse_bound(pair.as_document().get("0"), requires_integer));
    ASSIGN_OR_RETURN(const Value upper, parse_bound(pair.as_document().get("1"), requires_integer));
    if (!lower.view().is_missing() && !upper.view().is_missing() &&
        document::compare_values(lower, upper) > 0)
      return make_error(ErrorCode{5339900}, "the lower bound of a window exceeds its upper bound");
    if (!is_range) return set_offsets(lower, upper);
    // "current" is a position even in a range, so it excludes the documents that tie beyond it.
    const bool starts_at_position = pair.as_document().get("0").is_string();
    const bool ends_at_position = pair.as_document().get("1").is_string();
    RETURN_IF_ERROR(set_range(starts_at_position ? ValueView() : lower,
                              ends_at_position ? ValueView() : upper, unit));
    return set_offsets(starts_at_position ? lower : ValueView(),
                       ends_at_position ? upper : ValueView());
  }

  Status set_offsets(ValueView lower, ValueView upper) {
    function_.bounds.lower_offset = lower.to_exact_int64();
    function_.bounds.upper_offset = upper.to_exact_int64();
    if (!sort_.empty() || (lower.is_missing() && upper.is_missing())) return {};
    return make_error(ErrorCode{5339901}, "a bounded window of documents requires a sortBy");
  }

  Status set_range(ValueView lower, ValueView upper, ValueView unit) {
    if (sort_.get_fields().size() != 1)
      return make_error(ErrorCode{5339902}, "a range requires a sortBy with exactly one field");
    if (sort_.get_fields().front().direction != document::Direction::ascending)
      return make_error(ErrorCode{8947401}, "a range requires an ascending sortBy");
    WindowBounds& bounds = function_.bounds;
    bounds.is_range = true;
    bounds.has_unit = !unit.is_missing();
    ASSIGN_OR_RETURN(bounds.lower_value, make_range_bound(lower, unit));
    ASSIGN_OR_RETURN(bounds.upper_value, make_range_bound(upper, unit));
    return {};
  }

  const Sort& sort_;
  const QueryContext& context_;
  std::string_view name_;
  ValueView operand_;
  ValueView window_;
  WindowFunction function_;
};

// Each function adds a copy of the document, and the check for conflicts is quadratic.
constexpr std::size_t max_function_count = 256;

Status parse_functions(DocumentView output, const QueryContext& context,
                       WindowSpecification& specification) {
  for (const Field& field : output) {
    if (specification.functions.size() == max_function_count)
      return make_parse_error("$setWindowFields.output has more than {} fields",
                              max_function_count);
    for (const WindowFunction& earlier : specification.functions) {
      if (document::has_path_prefix(field.name, earlier.output_path) ||
          document::has_path_prefix(earlier.output_path, field.name)) {
        return make_error(ErrorCode{6307900}, "the output paths '{}' and '{}' conflict",
                          earlier.output_path, field.name);
      }
    }
    ASSIGN_OR_RETURN(WindowFunction function,
                     FunctionParser(specification.sort, context).parse(field));
    specification.functions.push_back(std::move(function));
  }
  return {};
}

}  // namespace

Result<WindowSpecification> WindowSpecification::parse(ValueView operand,
                                                       const QueryContext& context) {
  ASSIGN_OR_RETURN(
      const auto arguments,
      match_parameters(
          define_named_operator("$setWindowFields", nullptr,
                                {{{"output", 40414}, {"sortBy"}, {"partitionBy"}}}, 9, 40415),
          operand));
  const ValueView output = arguments[0];
  const ValueView sort = arguments[1];
  if (output.is_null()) return make_error(ErrorCode{40414}, "$setWindowFields.output is required");
  if (!output.is_document() || (!sort.is_document() && !sort.is_nullish()))
    return make_error(ErrorCode::type_mismatch,
                      "$setWindowFields.output and sortBy must be objects");
  WindowSpecification specification{.collation = context.collation};
  ASSIGN_OR_RETURN(specification.partition, parse_expression(arguments[2], context));
  if (specification.partition.constant.view().is_array())
    return make_error(ErrorCode::type_mismatch, "$setWindowFields.partitionBy cannot be an array");
  ASSIGN_OR_RETURN(
      specification.sort,
      Sort::compile(sort.is_document() ? sort.as_document() : DocumentView(), context.collation));
  if (!specification.sort.empty())
    specification.sorted_field = {.kind = Expression::Kind::field_path,
                                  .path = specification.sort.get_fields().front().path};
  RETURN_IF_ERROR(parse_functions(output.as_document(), context, specification));
  return specification;
}

}  // namespace waybill::query
