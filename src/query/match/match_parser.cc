#include <algorithm>
#include <array>

#include "document/compare.h"
#include "document/json.h"
#include "document/path.h"
#include "query/arithmetic.h"
#include "query/geo/proximity.h"
#include "query/geo/region.h"
#include "query/match/branch_index.h"
#include "query/match/match_node.h"
#include "query/name_table.h"
#include "query/text/score_stages.h"
#include "query/text/search.h"
#include "query/validation/json_schema.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

constexpr auto logical_operators = make_name_table<MatchKind>(
    {{"$and", MatchKind::all_of}, {"$or", MatchKind::any_of}, {"$nor", MatchKind::none_of}});

constexpr auto comparison_operators = make_name_table<MatchKind>({
    {"$eq", MatchKind::equal},
    {"$lt", MatchKind::less},
    {"$lte", MatchKind::less_or_equal},
    {"$gt", MatchKind::greater},
    {"$gte", MatchKind::greater_or_equal},
});

constexpr auto bit_operators = make_name_table<MatchKind>({
    {"$bitsAllSet", MatchKind::bits_all_set},
    {"$bitsAllClear", MatchKind::bits_all_clear},
    {"$bitsAnySet", MatchKind::bits_any_set},
    {"$bitsAnyClear", MatchKind::bits_any_clear},
});

constexpr auto unsupported_operators = std::to_array<std::string_view>({"$where", "$sampleRate"});

template <typename... Arguments>
Error make_bad_value(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::bad_value, format, std::forward<Arguments>(arguments)...);
}

Error refuse_operator(std::string_view name) {
  if (std::ranges::count(unsupported_operators, name) == 0) {
    return make_bad_value("unknown operator: {}", name);
  }
  return make_error(ErrorCode::not_implemented, "query operator {} is not supported", name);
}

MatchNode make_leaf(MatchKind kind, std::string_view path, MatchOperands operands) {
  return {.kind = kind,
          .path = path,
          .operands = std::make_shared<const MatchOperands>(std::move(operands))};
}

MatchNode make_parent(MatchKind kind, MatchNode child, std::string_view path = {}) {
  MatchNode parent{.kind = kind, .path = path};
  parent.children.push_back(std::move(child));
  return parent;
}

// Adds `child`, or its children if it is an $and within an $and or an $or within an $or.
void add_child(MatchNode& parent, MatchNode child) {
  if (child.kind == parent.kind && parent.kind != MatchKind::none_of) {
    std::ranges::move(child.children, std::back_inserter(parent.children));
  } else {
    parent.children.push_back(std::move(child));
  }
}

// Returns an $in, or the simpler predicate that has the same meaning.
MatchNode make_in_node(std::string_view path, MatchOperands operands) {
  std::vector<ValueView>& values = operands.values;
  std::ranges::stable_sort(values, document::ValueLess());
  if (operands.regexes.empty() && !values.empty() &&
      document::are_values_equal(values.front(), values.back())) {
    return {.kind = MatchKind::equal, .path = path, .operand = values.front()};
  }
  const bool is_one_regex = values.empty() && operands.regexes.size() == 1;
  return make_leaf(is_one_regex ? MatchKind::regex : MatchKind::in, path, std::move(operands));
}

// MongoDB evaluates an $or of equalities and regular expressions on one path as an $in. Unlike an
// $or, that gives the positional operator an array index.
std::optional<MatchNode> convert_to_in(const MatchNode& disjunction) {
  if (disjunction.children.empty()) return std::nullopt;
  const std::string_view path = disjunction.children.front().path;
  MatchOperands operands;
  for (const MatchNode& child : disjunction.children) {
    if (child.path != path) return std::nullopt;
    if (child.kind == MatchKind::regex) {
      operands.regexes.push_back(child.operands->regexes.front());
    } else if (child.kind == MatchKind::equal && child.operand.type() != BsonType::regex) {
      operands.values.push_back(child.operand);
    } else {
      return std::nullopt;
    }
  }
  // Equal values stay an $in, from which an upsert takes no field.
  std::ranges::stable_sort(operands.values, document::ValueLess());
  return make_leaf(MatchKind::in, path, std::move(operands));
}

MatchNode simplify_parent(MatchNode parent) {
  if (parent.children.size() == 1 && parent.kind != MatchKind::none_of) {
    return std::move(parent.children.front());
  }
  if (parent.kind == MatchKind::any_of) {
    if (std::optional<MatchNode> in = convert_to_in(parent)) return std::move(*in);
  }
  return parent;
}

// Puts a whole tree in the order of evaluation. Sorting during the parse would sort the children of
// a nested $and again at each level. The parse has compared values by their bytes.
void complete_node(MatchNode& node, Collation collation) {
  node.collation = collation;
  if (node.kind == MatchKind::in && !collation.is_simple()) {
    MatchOperands operands = *node.operands;
    std::ranges::stable_sort(operands.values, document::ValueLess{collation});
    node.operands = std::make_shared<const MatchOperands>(std::move(operands));
  }
  const auto get_order = [](const MatchNode& child) { return std::pair(child.kind, child.path); };
  if (!std::ranges::is_sorted(node.children, {}, get_order))
    std::ranges::stable_sort(node.children, {}, get_order);
  for (MatchNode& child : node.children) complete_node(child, collation);
  if (node.kind != MatchKind::any_of) return;
  if (auto branches = BranchIndex::build(node))
    node.operands =
        std::make_shared<const MatchOperands>(MatchOperands{.branches = std::move(branches)});
}

std::size_t count_nodes(const MatchNode& node, MatchKind kind) {
  std::size_t count = node.kind == kind ? 1 : 0;
  for (const MatchNode& child : node.children) count += count_nodes(child, kind);
  return count;
}

// `filter` is empty if `root` is only a condition.
Status check_search_positions(const MatchNode& root, DocumentView filter) {
  const std::size_t count = count_nodes(root, MatchKind::near);
  const std::size_t text_count = count_nodes(root, MatchKind::text);
  if (count + text_count > 1) return make_bad_value("a filter can have only one $near or $text");
  if (text_count > 0 && text::find_text_operand(filter).is_missing())
    return make_bad_value("$text cannot be negated");
  if (count == 0 || !geo::find_near_condition(filter).value.is_missing()) return {};
  return make_bad_value("$near must be a condition of the whole filter");
}

Result<MatchNode> complete_tree(Result<MatchNode> root, DocumentView filter, Collation collation) {
  if (!root.ok()) return root;
  RETURN_IF_ERROR(check_search_positions(*root, filter));
  complete_node(*root, collation);
  return root;
}

Result<MatchNode> parse_comparison(MatchKind kind, std::string_view path, ValueView operand) {
  if (operand.type() == BsonType::undefined) return make_bad_value("cannot compare to undefined");
  if (operand.type() == BsonType::regex && kind != MatchKind::equal) {
    return make_bad_value("Can't have RegEx as arg to predicate over field '{}'.", path);
  }
  return MatchNode{.kind = kind, .path = path, .operand = operand};
}

Result<MatchNode> make_regex_node(std::string_view path, std::string_view pattern,
                                  std::string_view options) {
  ASSIGN_OR_RETURN(Regex regex, Regex::compile_retained(pattern, options));
  return make_leaf(MatchKind::regex, path, {.regexes = {std::move(regex)}});
}

// Parses a value that stands without an operator.
Result<MatchNode> parse_literal(std::string_view path, ValueView value) {
  if (value.type() != BsonType::regex) return parse_comparison(MatchKind::equal, path, value);
  return make_regex_node(path, value.get_regex_pattern(), value.get_regex_options());
}

Result<MatchNode> parse_regex(std::string_view path, ValueView pattern, ValueView options) {
  if (!options.is_missing() && !options.is_string()) {
    return make_bad_value("$options has to be a string");
  }
  const std::string_view letters = options.is_missing() ? "" : options.as_string();
  if (pattern.is_string()) return make_regex_node(path, pattern.as_string(), letters);
  if (pattern.type() != BsonType::regex) return make_bad_value("$regex has to be a string");
  if (pattern.get_regex_options().empty()) {
    return make_regex_node(path, pattern.get_regex_pattern(), letters);
  }
  if (options.is_missing()) return parse_literal(path, pattern);
  return make_error(ErrorCode{51075}, "options set in both $regex and $options");
}

Result<MatchNode> parse_in(std::string_view path, const Field& field) {
  if (!field.value.is_array()) return make_bad_value("{} needs an array", field.name);
  MatchOperands operands;
  for (const auto& [index, value] : field.value.as_document()) {
    if (is_operator_document(value)) return make_bad_value("cannot nest $ under {}", field.name);
    ASSIGN_OR_RETURN(const MatchNode literal, parse_literal(path, value));
    if (literal.kind == MatchKind::regex) {
      operands.regexes.push_back(literal.operands->regexes.front());
    } else {
      operands.values.push_back(value);
    }
  }
  return make_in_node(path, std::move(operands));
}

Result<MatchNode> parse_modulo(std::string_view path, ValueView operand) {
  if (!operand.is_array() || operand.as_document().count_fields() != 2) {
    return make_bad_value("malformed mod, needs to be an array of a divisor and a remainder");
  }
  MatchOperands operands;
  for (const Field& element : operand.as_document()) {
    const std::optional<std::int64_t> integer = truncate_to_int64(element.value);
    if (!integer) return make_bad_value("malformed mod, values must be numbers in the int64 range");
    operands.integers.push_back(*integer);
  }
  if (operands.integers.front() == 0) return make_bad_value("divisor cannot be 0");
  return make_leaf(MatchKind::modulo, path, std::move(operands));
}

Status add_types(ValueView name, std::vector<std::int64_t>& types) {
  if (name.is_string() && name.as_string() == "number") {
    for (const BsonType type :
         {BsonType::int32, BsonType::int64, BsonType::float64, BsonType::decimal128}) {
      types.push_back(static_cast<int>(type));
    }
    return {};
  }
  if (!name.is_string() && !name.is_number()) {
    return make_error(ErrorCode::type_mismatch, "type must be represented as a number or a string");
  }
  const std::optional<BsonType> type = parse_type_operand(name);
  if (!type) return make_bad_value("unknown type: {}", document::format_value(name));
  types.push_back(static_cast<int>(*type));
  return {};
}

Result<MatchNode> parse_type(std::string_view path, ValueView operand) {
  MatchOperands operands;
  if (!operand.is_array()) {
    RETURN_IF_ERROR(add_types(operand, operands.integers));
  } else if (operand.as_document().empty()) {
    return make_error(ErrorCode::failed_to_parse, "{} must match at least one type", path);
  } else {
    for (const Field& element : operand.as_document()) {
      RETURN_IF_ERROR(add_types(element.value, operands.integers));
    }
  }
  return make_leaf(MatchKind::type, path, std::move(operands));
}

Result<MatchNode> parse_bit_test(MatchKind kind, std::string_view path, const Field& field) {
  MatchOperands operands;
  std::string mask;
  if (field.value.is_array()) {
    for (const Field& element : field.value.as_document()) {
      const std::int64_t position = element.value.to_exact_int64().value_or(-1);
      if (position < 0 || !std::in_range<std::int32_t>(position)) {
        return make_bad_value("bit positions of {} must be non-negative integers", field.name);
      }
      operands.integers.push_back(position / 8 << 8 | 1 << position % 8);
    }
  } else if (field.value.type() == BsonType::binary) {
    mask = field.value.as_binary();
  } else if (!field.value.is_number()) {
    return make_bad_value("{} takes an array, a number or a BinData", field.name);
  } else if (field.value.to_exact_int64().value_or(-1) < 0) {
    return make_error(ErrorCode::failed_to_parse, "{} needs a non-negative integer", field.name);
  } else {
    append_little_endian(mask, field.value.to_int64());
  }
  constexpr std::size_t max_mask_bytes = 64 * kibibyte;
  if (mask.size() > max_mask_bytes) {
    return make_bad_value("the mask of {} exceeds {} bytes", field.name, max_mask_bytes);
  }
  for (std::int64_t byte_index = 0; byte_index < std::ssize(mask); ++byte_index) {
    const auto bits = static_cast<std::uint8_t>(mask[byte_index]);
    if (bits != 0) operands.integers.push_back(byte_index << 8 | bits);
  }
  return make_leaf(kind, path, std::move(operands));
}

Result<MatchNode> parse_operators(std::string_view path, DocumentView operators);
Result<MatchNode> parse_clauses(DocumentView filter, ExpressionPolicy policy);

Result<MatchNode> parse_element_match(std::string_view path, ValueView operand) {
  if (!operand.is_document()) return make_bad_value("$elemMatch needs an Object");
  if (has_value_operators(operand.as_document())) {
    ASSIGN_OR_RETURN(MatchNode condition, parse_operators({}, operand.as_document()));
    return make_parent(MatchKind::element_match_value, std::move(condition), path);
  }
  ASSIGN_OR_RETURN(MatchNode condition, parse_clauses(operand.as_document(), {}));
  return make_parent(MatchKind::element_match_object, std::move(condition), path);
}

Result<MatchNode> parse_all(std::string_view path, ValueView operand) {
  if (!operand.is_array()) return make_bad_value("$all needs an array");
  if (operand.as_document().empty()) return MatchNode{.kind = MatchKind::any_of};
  const auto is_element_match = [](ValueView value) {
    return value.is_document() && value.as_document().get_first_field().name == "$elemMatch";
  };
  const bool has_element_matches = is_element_match(operand.as_document().get_first_field().value);
  MatchNode all;
  for (const auto& [index, value] : operand.as_document()) {
    if (has_element_matches ? !is_element_match(value) : is_operator_document(value)) {
      return make_bad_value("$all takes either only values or only $elemMatch expressions");
    }
    ASSIGN_OR_RETURN(MatchNode child,
                     has_element_matches
                         ? parse_element_match(path, value.as_document().get_first_field().value)
                         : parse_literal(path, value));
    add_child(all, std::move(child));
  }
  return all;
}

Result<MatchNode> negate(Result<MatchNode> node) {
  if (!node.ok()) return node;
  return make_parent(MatchKind::none_of, *std::move(node));
}

Result<MatchNode> parse_not(std::string_view path, ValueView operand) {
  if (operand.type() == BsonType::regex) return negate(parse_literal(path, operand));
  if (!operand.is_document()) return make_bad_value("$not needs a regex or a document");
  if (operand.as_document().empty()) return make_bad_value("$not cannot be empty");
  return negate(parse_operators(path, operand.as_document()));
}

Result<MatchNode> parse_operator(std::string_view path, const Field& field, DocumentView siblings) {
  const auto& [name, operand] = field;
  if (const MatchKind* kind = find_by_name(comparison_operators, name)) {
    return parse_comparison(*kind, path, operand);
  }
  if (name == "$in") return parse_in(path, field);
  if (name == "$nin") return negate(parse_in(path, field));
  if (name == "$ne") {
    if (operand.type() == BsonType::regex) return make_bad_value("Can't have regex as arg to $ne.");
    return negate(parse_comparison(MatchKind::equal, path, operand));
  }
  if (name == "$exists") {
    MatchNode exists{.kind = MatchKind::exists, .path = path};
    return operand.is_truthy() ? exists : negate(exists);
  }
  if (name == "$size") {
    const std::int64_t size = operand.to_exact_int64().value_or(-1);
    if (size < 0 || !std::in_range<std::int32_t>(size)) {
      return make_bad_value("$size needs a non-negative 32-bit integer");
    }
    return MatchNode{.kind = MatchKind::size, .path = path, .operand = operand};
  }
  if (name == "$regex") return parse_regex(path, operand, siblings.get("$options"));
  if (name == "$options") {
    if (siblings.get("$regex").is_missing()) return make_bad_value("$options needs a $regex");
    return MatchNode();
  }
  if (name == "$elemMatch") return parse_element_match(path, operand);
  if (name == "$all") return parse_all(path, operand);
  if (name == "$not") return parse_not(path, operand);
  if (name == "$mod") return parse_modulo(path, operand);
  if (name == "$geoWithin" || name == "$within" || name == "$geoIntersects") {
    ASSIGN_OR_RETURN(geo::Region region, geo::Region::parse(field));
    return make_leaf(MatchKind::region, path,
                     {.region = std::make_shared<const geo::Region>(std::move(region))});
  }
  if (name == "$type") return parse_type(path, operand);
  if (const MatchKind* kind = find_by_name(bit_operators, name)) {
    return parse_bit_test(*kind, path, field);
  }
  return refuse_operator(name);
}

Result<MatchNode> parse_operators(std::string_view path, DocumentView operators) {
  if (geo::has_near_operator(operators.as_value())) {
    ASSIGN_OR_RETURN(const geo::Proximity proximity, geo::Proximity::parse(operators));
    return make_leaf(MatchKind::near, path,
                     {.proximity = std::make_shared<const geo::Proximity>(proximity)});
  }
  MatchNode all;
  for (const Field& field : operators) {
    ASSIGN_OR_RETURN(MatchNode child, parse_operator(path, field, operators));
    add_child(all, std::move(child));
  }
  return simplify_parent(std::move(all));
}

Result<MatchNode> parse_logical(MatchKind kind, const Field& field, ExpressionPolicy policy) {
  if (!field.value.is_array() || field.value.as_document().empty()) {
    return make_bad_value("{} must be a nonempty array", field.name);
  }
  MatchNode parent{.kind = kind};
  for (const auto& [index, clause] : field.value.as_document()) {
    if (!clause.is_document()) return make_bad_value("{} entries must be objects", field.name);
    ASSIGN_OR_RETURN(MatchNode child, parse_clauses(clause.as_document(), policy));
    add_child(parent, std::move(child));
  }
  return simplify_parent(std::move(parent));
}

Result<MatchNode> parse_field_condition(std::string_view path, ValueView condition) {
  return is_operator_document(condition) ? parse_operators(path, condition.as_document())
                                         : parse_literal(path, condition);
}

Result<MatchNode> parse_clause(const Field& field, ExpressionPolicy policy) {
  const auto& [name, value] = field;
  if (!name.starts_with('$') || document::is_reference_field(name))
    return parse_field_condition(name, value);
  if (const MatchKind* kind = find_by_name(logical_operators, name)) {
    return parse_logical(*kind, field, policy);
  }
  if (name == "$comment") return MatchNode();
  if (name == "$alwaysTrue" || name == "$alwaysFalse") {
    if (value.to_exact_int64() != 1) {
      return make_error(ErrorCode::failed_to_parse, "{} must be an integer value of 1", name);
    }
    return MatchNode{.kind = name == "$alwaysTrue" ? MatchKind::all_of : MatchKind::any_of};
  }
  if (name == "$jsonSchema" || name == text::scored_schema_operator) {
    ASSIGN_OR_RETURN(JsonSchema schema, parse_json_schema(value));
    return make_leaf(MatchKind::schema, {},
                     {.schema = std::make_shared<const JsonSchema>(std::move(schema)),
                      .ignores_text_score = name != "$jsonSchema"});
  }
  if (name == "$text") {
    if (policy.context == nullptr && !policy.skips_expressions)
      return make_bad_value("$text can only be applied to the top-level document");
    ASSIGN_OR_RETURN(text::Search search, text::Search::parse(value, policy.context));
    return make_leaf(MatchKind::text, text::term_field,
                     {.search = std::make_shared<const text::Search>(std::move(search))});
  }
  if (name != "$expr") return refuse_operator(name);
  if (policy.skips_expressions) return MatchNode{.kind = MatchKind::expression};
  if (policy.context == nullptr) {
    return make_bad_value("$expr can only be applied to the top-level document");
  }
  ASSIGN_OR_RETURN(Expression expression, parse_expression(value, *policy.context));
  return make_leaf(MatchKind::expression, {}, {.expression = std::move(expression)});
}

Result<MatchNode> parse_clauses(DocumentView filter, ExpressionPolicy policy) {
  if (filter.count_fields() == 1) return parse_clause(filter.get_first_field(), policy);
  MatchNode all;
  for (const Field& field : filter) {
    ASSIGN_OR_RETURN(MatchNode child, parse_clause(field, policy));
    add_child(all, std::move(child));
  }
  return simplify_parent(std::move(all));
}

}  // namespace

bool is_operator_document(ValueView value) {
  if (!value.is_document()) return false;
  const DocumentView document = value.as_document();
  return document.get_first_field().name.starts_with('$') &&
         (document.get("$ref").is_missing() || document.get("$id").is_missing());
}

bool has_value_operators(DocumentView condition) {
  const std::string_view name = condition.get_first_field().name;
  return name.starts_with('$') && !document::is_reference_field(name) &&
         find_by_name(logical_operators, name) == nullptr && name != "$expr" && name != "$where" &&
         name != "$comment" && name != "$jsonSchema" && name != text::scored_schema_operator &&
         !name.starts_with("$always");
}

Result<MatchNode> parse_condition(std::string_view path, ValueView condition, Collation collation) {
  const WorkBudget budget;
  return complete_tree(parse_field_condition(path, condition), {}, collation);
}

Result<MatchNode> parse_filter(DocumentView filter, ExpressionPolicy policy) {
  const WorkBudget budget;
  return complete_tree(parse_clauses(filter, policy), filter,
                       policy.context != nullptr ? policy.context->collation : policy.collation);
}

}  // namespace waybill::query
