#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "document/compare.h"
#include "query/match/match_node.h"

namespace waybill::query {

// For a long $or of which every branch has an equality on one path: finds the branches that a
// document can match, so that a list of n keys does not cost n tests for each document.
class BranchIndex {
 public:
  struct Entry {
    ValueView value;
    std::size_t branch_index;
  };

  // Returns null if `disjunction` is short or has no such path. It must not change afterwards.
  static std::shared_ptr<const BranchIndex> build(const MatchNode& disjunction);

  // Returns them in their order, or nullopt if the document has an array on the path.
  std::optional<std::span<const Entry>> find_branches(DocumentView document) const;

 private:
  std::string_view path_;
  document::ValueLess order_;
  // Sorted by value.
  std::vector<Entry> entries_;
};

}  // namespace waybill::query
