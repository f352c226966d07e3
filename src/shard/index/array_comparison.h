#pragma once

#include <cstddef>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "query/path_values.h"

namespace waybill::shard {

// The distinct rows of values that some paths have in the old and the new version of an array. Two
// rows are the same if they have the same key. The cells point into the arrays.
struct ArrayComparison {
  // The sizes are of the keys that the cells alone encode to.
  struct Version {
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
    std::size_t max_row_bytes = 0;
    std::size_t distinct_count = 0;
    std::size_t distinct_bytes = 0;
    // The cells of the distinct rows that only this version has.
    std::vector<document::ValueView> own_cells;
  };

  Version old_version;
  Version new_version;
  // The cells of the distinct rows that both have.
  std::vector<document::ValueView> common_cells;
};

// Compares each array of one change once, however many indexes take the same values from it.
class ArrayComparisonCache {
 public:
  struct Input {
    // Both are arrays with elements, and outlive the cache.
    document::ValueView old_array;
    document::ValueView new_array;
    query::PathSuffixes suffixes;
    // Omits the rows whose cells are all missing, as a sparse index does.
    bool omits_missing_rows = false;
  };

  // Returns null if an element has parallel arrays, or if the keys of one version exceed
  // max_document_bytes. Takes linear time, and reads the arrays' common leading elements once.
  const ArrayComparison* compare_arrays(const Input& input);

 private:
  std::list<std::pair<Input, std::optional<ArrayComparison>>> comparisons_;
};

}  // namespace waybill::shard
