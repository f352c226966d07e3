#include "query/aggregation/accumulator.h"

#include <cmath>
#include <map>
#include <set>

#include "document/builder.h"
#include "document/compare.h"
#include "document/path.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"
#include "query/name_table.h"

namespace waybill::query {
namespace {

template <Value (NumberSum::*get_total)() const>
class TotalAccumulator final : public Accumulator {
 public:
  Status add_value(ValueView value) override {
    sum_.add_value(value);
    return {};
  }
  Value get_result() const override { return (sum_.*get_total)(); }
  Value get_state() const override { return sum_.get_state(); }
  Status merge_state(ValueView state) override {
    return sum_.merge_state(state) ? Status() : make_state_error();
  }
  std::size_t get_memory_bytes() const override { return sizeof(*this); }

 private:
  NumberSum sum_;
};

bool is_first(const std::optional<Value>& kept, ValueView /*value*/, Collation /*collation*/) {
  return !kept;
}
bool is_last(const std::optional<Value>& /*kept*/, ValueView /*value*/, Collation /*collation*/) {
  return true;
}

// Keeps one of the values. `replaces` decides between the kept one, if any, and a new one.
template <bool (*replaces)(const std::optional<Value>& kept, ValueView value, Collation collation)>
class ChoiceAccumulator final : public Accumulator {
 public:
  explicit ChoiceAccumulator(Collation collation) : collation_(collation) {}

  Status add_value(ValueView value) override {
    if (replaces(kept_, value, collation_))
      kept_.emplace(value.is_missing() ? document::null_value : value);
    return {};
  }
  bool is_saturated() const override { return replaces == is_first && kept_; }
  Value get_result() const override { return kept_.value_or(Value::make_null()); }
  std::size_t get_memory_bytes() const override {
    return sizeof(*this) + (kept_ ? kept_->view().payload().size() : 0);
  }

 private:
  Collation collation_;
  std::optional<Value> kept_;
};

template <int replacing_order>
bool is_more_extreme(const std::optional<Value>& kept, ValueView value, Collation collation) {
  return !value.is_nullish() &&
         (!kept || document::compare_values(value, *kept, collation) == replacing_order);
}

// $push with a vector, $addToSet with a set.
template <typename Container>
class CollectingAccumulator final : public Accumulator {
 public:
  explicit CollectingAccumulator(Collation collation) {
    if constexpr (requires { values_.key_comp(); })
      values_ = Container(document::ValueLess{collation});
  }

  Status add_value(ValueView value) override {
    if (value.is_missing()) return {};
    const std::size_t old_count = values_.size();
    values_.insert(values_.end(), Value(value));
    memory_bytes_ += (values_.size() - old_count) * (2 * sizeof(Value) + value.payload().size());
    return {};
  }
  Value get_result() const override {
    document::Builder array = document::Builder::make_array();
    for (const Value& value : values_) array.append_value("", value);
    return Value::make_array(array.finish());
  }
  Status merge_state(ValueView state) override {
    if (!state.is_array()) return make_state_error();
    for (const Field& element : state.as_document()) RETURN_IF_ERROR(add_value(element.value));
    return {};
  }
  std::size_t get_memory_bytes() const override { return memory_bytes_; }

 private:
  Container values_;
  std::size_t memory_bytes_ = sizeof(*this);
};

class MergeObjectsAccumulator final : public Accumulator {
 public:
  Status add_value(ValueView value) override {
    if (!value.is_document()) {
      RETURN_IF_ERROR(merge_documents(std::array{value}));
      return {};
    }
    for (const Field& field : value.as_document()) {
      auto found = fields_.find(field.name);
      if (found == fields_.end()) {
        found = fields_.emplace(field.name, Value()).first;
        ordered_fields_.push_back(&*found);
        payload_bytes_ += field.name.size();
      }
      payload_bytes_ += field.value.payload().size() - found->second.view().payload().size();
      found->second = Value(field.value);
    }
    return check_value_size(payload_bytes_);
  }
  Value get_result() const override {
    document::Builder result;
    for (const auto* field : ordered_fields_) result.append_value(field->first, field->second);
    return Value::make_document(result.finish());
  }
  std::size_t get_memory_bytes() const override {
    // Of a node of the map, and a pointer to it.
    constexpr std::size_t field_overhead_bytes = sizeof(Fields::value_type) + 5 * sizeof(void*);
    return sizeof(*this) + payload_bytes_ + fields_.size() * field_overhead_bytes;
  }

 private:
  using Fields = std::map<std::string, Value, std::less<>>;

  Fields fields_;
  // In the order in which their names first appeared.
  std::vector<const Fields::value_type*> ordered_fields_;
  std::size_t payload_bytes_ = 0;
};

// Welford's algorithm, in Chan's form that also combines two partial results.
template <bool is_sample>
class DeviationAccumulator final : public Accumulator {
 public:
  Status add_value(ValueView value) override {
    if (value.is_number()) combine(1, value.to_double(), 0);
    return {};
  }
  Value get_result() const override {
    const double divisor = is_sample ? count_ - 1 : count_;
    if (divisor <= 0) return Value::make_null();
    return Value::make_double(std::isfinite(mean_) ? std::sqrt(squared_distance_ / divisor) : NAN);
  }
  Value get_state() const override {
    document::Builder state = document::Builder::make_array();
    for (const double part : {count_, mean_, squared_distance_}) state.append_double("", part);
    return Value::make_array(state.finish());
  }
  Status merge_state(ValueView state) override {
    std::array<double, 3> parts{};
    for (std::size_t index = 0; index < parts.size(); ++index) {
      const ValueView part =
          state.is_array() ? document::get_array_element(state.as_document(), index) : ValueView();
      if (!part.is_number()) return make_state_error();
      parts[index] = part.to_double();
    }
    if (parts[0] > 0) combine(parts[0], parts[1], parts[2]);
    return {};
  }
  std::size_t get_memory_bytes() const override { return sizeof(*this); }

 private:
  void combine(double count, double mean, double squared_distance) {
    const double delta = mean - mean_;
    const double total_count = count_ + count;
    squared_distance_ += squared_distance + delta * (delta * (count_ * count / total_count));
    mean_ += delta * count / total_count;
    count_ = total_count;
  }

  double count_ = 0;
  double mean_ = 0;
  double squared_distance_ = 0;
};

template <typename T>
std::unique_ptr<Accumulator> make_accumulator(Collation collation) {
  if constexpr (std::is_constructible_v<T, Collation>) {
    return std::make_unique<T>(collation);
  } else {
    return std::make_unique<T>();
  }
}

constexpr auto factories = make_name_table<AccumulatorFactory>({
    {"$sum", make_accumulator<TotalAccumulator<&NumberSum::get_sum>>},
    {"$count", make_accumulator<TotalAccumulator<&NumberSum::get_sum>>},
    {"$avg", make_accumulator<TotalAccumulator<&NumberSum::get_average>>},
    {"$min", make_accumulator<ChoiceAccumulator<is_more_extreme<-1>>>},
    {"$max", make_accumulator<ChoiceAccumulator<is_more_extreme<1>>>},
    {"$first", make_accumulator<ChoiceAccumulator<is_first>>},
    {"$last", make_accumulator<ChoiceAccumulator<is_last>>},
    {"$push", make_accumulator<CollectingAccumulator<std::vector<Value>>>},
    {"$addToSet", make_accumulator<CollectingAccumulator<std::set<Value, document::ValueLess>>>},
    {"$mergeObjects", make_accumulator<MergeObjectsAccumulator>},
    {"$stdDevPop", make_accumulator<DeviationAccumulator<false>>},
    {"$stdDevSamp", make_accumulator<DeviationAccumulator<true>>},
});

}  // namespace

AccumulatorFactory find_accumulator(std::string_view name) {
  const AccumulatorFactory* factory = find_by_name(factories, name);
  return factory == nullptr ? nullptr : *factory;
}

}  // namespace waybill::query
