#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

struct MatchNode;
struct MatchProgram;

// A compiled filter. Copies share the compiled form.
class Matcher {
 public:
  // Matches every document.
  Matcher() = default;
  static Result<Matcher> compile(DocumentView filter, const QueryContext& context = {});

  // Fails only if a $expr fails or a regular expression exceeds its work limit.
  Result<bool> matches(DocumentView document) const;
  // Returns the array index that the positional operator `$` stands for in a matching document.
  Result<std::optional<std::uint32_t>> find_matched_index(DocumentView document) const;
  // Returns null for the empty filter. The result is valid while a copy of this object lives.
  const MatchNode* find_root() const;

 private:
  std::shared_ptr<const MatchProgram> program_;
};

}  // namespace waybill::query
