#include "query/aggregation/percentile_accumulator.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"

namespace waybill::query {

Result<PercentileAccumulator> PercentileAccumulator::create(ValueView method, ValueView fractions) {
  if (!method.is_string() || method.as_string() != "approximate") {
    return make_error(method.is_string() ? ErrorCode::bad_value : ErrorCode::type_mismatch,
                      "the method of a percentile must be 'approximate', found {}",
                      document::format_value(method));
  }
  PercentileAccumulator accumulator;
  if (fractions.is_missing()) return accumulator;
  const auto make_fraction_error = [fractions](int code) {
    return make_error(ErrorCode{code},
                      "$percentile requires an array of numbers in [0, 1] as p, found {}",
                      document::format_value(fractions));
  };
  if (!fractions.is_array() || fractions.as_document().empty()) return make_fraction_error(7750301);
  for (const auto& [index, fraction] : fractions.as_document()) {
    if (!fraction.is_number()) return make_fraction_error(7750302);
    if (document::is_nan(fraction) || fraction.to_double() < 0 || fraction.to_double() > 1)
      return make_fraction_error(7750303);
    accumulator.fractions_.push_back(fraction.to_double());
  }
  return accumulator;
}

Status PercentileAccumulator::add_value(ValueView value) {
  if (value.is_number() && !document::is_nan(value)) numbers_.push_back(value.to_double());
  return {};
}

Value PercentileAccumulator::get_result() const {
  std::vector<double> sorted = numbers_;
  std::ranges::sort(sorted);
  const auto select_number = [&sorted](double fraction) {
    if (sorted.empty()) return Value::make_null();
    const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(sorted.size())));
    return Value::make_double(sorted[static_cast<std::size_t>(rank) - 1]);
  };
  if (fractions_.empty()) return select_number(0.5);
  document::Builder results = document::Builder::make_array();
  for (const double fraction : fractions_) results.append_value("", select_number(fraction));
  return Value::make_array(results.finish());
}

Value PercentileAccumulator::get_state() const {
  const std::string_view bytes(reinterpret_cast<const char*>(numbers_.data()),
                               numbers_.size() * sizeof(double));
  return Value::make_array(document::Builder::make_array().append_binary("", bytes).finish());
}

Status PercentileAccumulator::merge_state(ValueView state) {
  const ValueView numbers =
      state.is_array() ? state.as_document().get_first_field().value : ValueView();
  if (numbers.type() != BsonType::binary || numbers.as_binary().size() % sizeof(double) != 0)
    return make_state_error();
  for (std::string_view rest = numbers.as_binary(); !rest.empty();
       rest.remove_prefix(sizeof(double)))
    std::memcpy(&numbers_.emplace_back(), rest.data(), sizeof(double));
  return {};
}

}  // namespace waybill::query
