#pragma once

#include <vector>

#include "query/aggregation/accumulator.h"

namespace waybill::query {

// $percentile and $median. It keeps every number, so its results are exact: each is the least
// number that at least that fraction of all numbers do not exceed.
class PercentileAccumulator final : public Accumulator {
 public:
  // `fractions` is the argument `p`, or missing for the median.
  static Result<PercentileAccumulator> create(ValueView method, ValueView fractions);

  Status add_value(ValueView value) override;
  Value get_result() const override;
  Value get_state() const override;
  Status merge_state(ValueView state) override;
  std::size_t get_memory_bytes() const override {
    return sizeof(*this) + (fractions_.size() + numbers_.size()) * sizeof(double);
  }

 private:
  // Empty for the median.
  std::vector<double> fractions_;
  std::vector<double> numbers_;
};

}  // namespace waybill::query
