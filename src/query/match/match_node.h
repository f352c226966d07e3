#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "query/expression/expression.h"
#include "query/query_context.h"
#include "query/regex.h"

namespace waybill::query {

// In the order in which MongoDB evaluates the children of $and. That order decides which
// predicate's array index the positional operator receives.
enum class MatchKind : std::uint8_t {
  all_of,
  any_of,
  element_match_object,
  element_match_value,
  size,
  none_of,
  equal,
  less_or_equal,
  less,
  greater,
  greater_or_equal,
  regex,
  modulo,
  exists,
  in,
  bits_all_set,
  bits_all_clear,
  bits_any_set,
  bits_any_clear,
  type,
  region,
  // These read the whole document.
  expression,
  schema,
  near,
  text,
};

namespace geo {
class Region;
struct Proximity;
}  // namespace geo
namespace text {
class Search;
}  // namespace text

class BranchIndex;
struct JsonSchema;

// The operands that do not fit in a ValueView.
struct MatchOperands {
  // in: the equalities, sorted.
  std::vector<ValueView> values;
  // in, regex.
  std::vector<Regex> regexes;
  // modulo: divisor and remainder. bits_*: a byte's index times 256 plus a mask of its bits. type:
  // BsonType values.
  std::vector<std::int64_t> integers;
  std::optional<Expression> expression;
  std::shared_ptr<const JsonSchema> schema;
  bool ignores_text_score = false;
  std::shared_ptr<const geo::Region> region;
  std::shared_ptr<const geo::Proximity> proximity;
  std::shared_ptr<const text::Search> search;
  // any_of, if it has operands.
  std::shared_ptr<const BranchIndex> branches;
};

// A node of a parsed filter. It points into the BSON that it was parsed from. The default node is
// an empty all_of, which matches everything.
struct MatchNode {
  MatchKind kind = MatchKind::all_of;
  Collation collation;
  std::string_view path;
  // Comparisons and size.
  ValueView operand;
  std::vector<MatchNode> children;
  std::shared_ptr<const MatchOperands> operands;
};

// How a parser treats $expr: it compiles it with a context, or else refuses or skips it.
struct ExpressionPolicy {
  const QueryContext* context = nullptr;
  // Gives a node that must not be evaluated.
  bool skips_expressions = false;
  // Of the comparisons, if there is no `context`.
  Collation collation;
};

Result<MatchNode> parse_filter(DocumentView filter, ExpressionPolicy policy = {});

// Parses a filter that is only analyzed and never evaluated.
inline Result<MatchNode> parse_filter_for_planning(DocumentView filter, Collation collation = {}) {
  return parse_filter(filter, {.skips_expressions = true, .collation = collation});
}

// Parses the right-hand side of {path: condition}: a value, a regular expression or operators.
Result<MatchNode> parse_condition(std::string_view path, ValueView condition, Collation collation);

// True if `value` is a document of operators, and neither a plain document nor a DBRef.
bool is_operator_document(ValueView value);

// True if `condition` has operators that apply to a value itself, as {$gt: 1} has and {a: 1} or
// {$or: [...]} has not.
bool has_value_operators(DocumentView condition);

// Evaluates parsed filters.
class MatchEvaluator {
 public:
  // Evaluates a node of parse_filter.
  Result<bool> match_document(const MatchNode& node, DocumentView document);
  // Evaluates a node of parse_condition as if its path held `value`.
  Result<bool> match_field_value(const MatchNode& node, ValueView value);

  // After a match: the index in the outermost array that the last matching predicate traversed.
  std::optional<std::uint32_t> get_matched_index() const { return matched_index_; }

 private:
  using ArrayIndex = std::optional<std::uint32_t>;

  Result<bool> take_result(bool is_match);
  bool record_result(Result<bool> result);
  bool match_tree(const MatchNode& node, const auto& match_leaf);
  std::optional<bool> match_indexed_branches(const MatchNode& node, DocumentView document);
  bool match_fields(const MatchNode& node, DocumentView document);
  bool match_path(const MatchNode& node, ValueView value, std::optional<std::string_view> path,
                  ArrayIndex outer_index);
  bool match_array_path(const MatchNode& node, DocumentView array, std::string_view path,
                        ArrayIndex outer_index);
  bool match_candidate(const MatchNode& node, ValueView value, ArrayIndex index);
  bool match_value(const MatchNode& node, ValueView value);
  bool match_elements(const MatchNode& node, DocumentView array);
  bool match_regexes(const MatchNode& node, ValueView value);

  ArrayIndex matched_index_;
  std::optional<Error> error_;
};

}  // namespace waybill::query
