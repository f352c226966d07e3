#include "query/window/pair_accumulators.h"

#include <cmath>
#include <cstring>

#include "document/builder.h"
#include "document/compare.h"
#include "document/decimal.h"
#include "document/json.h"
#include "query/arithmetic.h"

namespace waybill::query {
namespace {

// Combines partial results as DeviationAccumulator does.
class CovarianceAccumulator final : public Accumulator {
 public:
  explicit CovarianceAccumulator(bool is_sample) : is_sample_(is_sample) {}

  Status add_value(ValueView value) override {
    if (!value.is_array() || value.as_document().count_fields() != 2) return {};
    const ValueView x = value.as_document().get("0");
    const ValueView y = value.as_document().get("1");
    if (x.is_number() && y.is_number()) combine({1, x.to_double(), y.to_double(), 0});
    return {};
  }
  Value get_result() const override {
    const double divisor = is_sample_ ? moments_.count - 1 : moments_.count;
    if (divisor <= 0) return Value::make_null();
    const bool is_finite = std::isfinite(moments_.mean_x) && std::isfinite(moments_.mean_y);
    return Value::make_double(is_finite ? moments_.product_sum / divisor : NAN);
  }
  // It never leaves this process.
  Value get_state() const override {
    return Value::make_string({reinterpret_cast<const char*>(&moments_), sizeof(moments_)});
  }
  Status merge_state(ValueView state) override {
    Moments other;
    std::memcpy(&other, state.as_string().data(), sizeof(other));
    if (other.count > 0) combine(other);
    return {};
  }
  std::size_t get_memory_bytes() const override { return sizeof(*this); }

 private:
  struct Moments {
    double count = 0;
    double mean_x = 0;
    double mean_y = 0;
    // Of the distances from the means.
    double product_sum = 0;
  };

  void combine(const Moments& other) {
    const double delta_x = other.mean_x - moments_.mean_x;
    const double delta_y = other.mean_y - moments_.mean_y;
    const double weight = other.count / (moments_.count + other.count);
    moments_.product_sum += other.product_sum + delta_x * (delta_y * (moments_.count * weight));
    moments_.mean_x += delta_x * weight;
    moments_.mean_y += delta_y * weight;
    moments_.count += other.count;
  }

  bool is_sample_;
  Moments moments_;
};

// The sum of the trapezoids between consecutive points.
class IntegralAccumulator final : public Accumulator {
 public:
  explicit IntegralAccumulator(ValueView unit_ms) : unit_ms_(unit_ms) {}

  Status add_value(ValueView point) override {
    const ValueView x = point.as_document().get("0");
    const bool has_unit = !unit_ms_.view().is_missing();
    if (!point.as_document().get("1").is_number() ||
        (!x.is_number() && x.type() != BsonType::date)) {
      return make_error(ErrorCode{5423900}, "$integral requires numbers, found {}",
                        document::format_value(point));
    }
    if (has_unit == x.is_number()) {
      return make_error(ErrorCode{has_unit ? 5423901 : 5423902},
                        "$integral requires a unit exactly if the sortBy field holds dates");
    }
    extend_curve(point, point);
    return {};
  }
  Value get_result() const override {
    if (first_.view().is_missing()) return Value::make_null();
    return unit_ms_.view().is_missing() ? area_.get_sum()
                                        : divide_numbers(area_.get_sum(), unit_ms_);
  }
  Value get_state() const override {
    document::Builder state;
    state.append_value("first", first_).append_value("last", last_);
    return Value::make_document(state.append_value("area", area_.get_state()).finish());
  }
  Status merge_state(ValueView state) override {
    const DocumentView fields = state.as_document();
    extend_curve(fields.get("first"), fields.get("last"));
    return area_.merge_state(fields.get("area")) ? Status() : make_state_error();
  }
  std::size_t get_memory_bytes() const override { return sizeof(*this); }

 private:
  void extend_curve(ValueView first, ValueView last) {
    if (first_.view().is_missing()) {
      first_ = Value(first);
    } else {
      add_trapezoid(last_.view().as_document(), first.as_document());
    }
    last_ = Value(last);
  }

  void add_trapezoid(DocumentView left, DocumentView right) {
    const Value width = subtract_numbers(convert_date_to_number(right.get("0")),
                                         convert_date_to_number(left.get("0")));
    const Value heights = compute_widening(ArithmeticOperation::add, left.get("1"), right.get("1"));
    area_.add_value(divide_numbers(compute_widening(ArithmeticOperation::multiply, width, heights),
                                   Value::make_int32(2)));
  }

  Value unit_ms_;
  Value first_;
  Value last_;
  NumberSum area_;
};

}  // namespace

std::unique_ptr<Accumulator> make_covariance_accumulator(bool is_sample) {
  return std::make_unique<CovarianceAccumulator>(is_sample);
}

std::unique_ptr<Accumulator> make_integral_accumulator(ValueView unit_ms) {
  return std::make_unique<IntegralAccumulator>(unit_ms);
}

Value convert_date_to_number(ValueView value) {
  return value.is_number() ? Value(value) : Value::make_int64(value.as_date());
}

Value subtract_numbers(ValueView left, ValueView right) {
  return compute_widening(ArithmeticOperation::subtract, left, right);
}

Value divide_numbers(ValueView left, ValueView right) {
  using document::Decimal;
  if (get_wider_type(left.type(), right.type()) != BsonType::decimal128)
    return Value::make_double(left.to_double() / right.to_double());
  return (Decimal::from_number(left) / Decimal::from_number(right)).to_value();
}

}  // namespace waybill::query
