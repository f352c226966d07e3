#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

struct Operator;

// A parsed aggregation expression. It owns all that it needs. The default is the missing constant.
struct Expression {
  enum class Kind : std::uint8_t {
    constant,
    // An optional named argument that was not given. It evaluates to a missing value.
    omitted,
    // `path` of the current document, or of the variable at `slot`.
    field_path,
    variable_path,
    array,
    document,
    random,
    // See QueryContext::repeats_random_values.
    repeatable_random,
    call,
  };

  Kind kind = Kind::constant;
  // Of a call.
  Collation collation;
  Value constant;
  // Empty for the whole document or variable.
  std::string path;
  std::size_t slot = 0;
  // The name of this expression's field in a parent of kind `document`.
  std::string field_name;
  const Operator* definition = nullptr;
  std::vector<Expression> children;
  mutable std::uint64_t random_state = 0;
};

// Constant subexpressions are evaluated here, so their errors do not depend on any document,
// unless context.defers_constant_errors is set.
Result<Expression> parse_expression(ValueView specification, const QueryContext& context);

// Checks the command's `let` variables, including those that no expression uses.
Status validate_variables(const QueryContext& context);

// Checks a dotted path of a stage or an expression, with MongoDB's error codes.
Status validate_field_path(std::string_view path);

// Returns a view into `document`, into `expression` or into `storage`.
Result<ValueView> evaluate_expression(const Expression& expression, DocumentView document,
                                      Value& storage);
Result<bool> evaluate_condition(const Expression& expression, DocumentView document);

}  // namespace waybill::query
