#pragma once

// The stage $merge without its I/O: its arguments, and the statements for one document.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/expression/expression.h"

namespace waybill::query {

class MergeSpecification {
 public:
  enum class MatchedAction : std::uint8_t { merge, replace, keep_existing, fail, pipeline };
  enum class UnmatchedAction : std::uint8_t { insert, discard, fail };

  // The statement that changes the target's document with the same values of the `on` fields.
  struct Update {
    std::string filter;
    // Operators, a replacement or stages, by the MatchedAction.
    std::string change;
  };

  static Result<MergeSpecification> parse(ValueView operand, const QueryContext& context);

  // Requires `paths`.
  Result<Update> make_update(DocumentView document) const;

  // Empty for the database of the command.
  std::string database;
  std::string collection;
  // Of `on`. If it is absent, the caller sets them to the shard key and `_id`.
  std::vector<std::string> paths;
  MatchedAction matched_action = MatchedAction::merge;
  UnmatchedAction unmatched_action = UnmatchedAction::insert;

 private:
  Status parse_argument(const Field& argument);
  Status parse_target(ValueView value);
  Status parse_paths(ValueView value);
  Status parse_variables(DocumentView variables, const QueryContext& context);
  Result<std::string> make_pipeline(DocumentView document) const;

  std::string stages_;
  // Each has its variable's name in Expression::field_name.
  std::vector<Expression> variables_;
};

}  // namespace waybill::query
