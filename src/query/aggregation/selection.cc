#include "query/aggregation/selection.h"

#include <map>

#include "document/json.h"
#include "document/key_encoding.h"
#include "query/aggregation/percentile_accumulator.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"
#include "query/name_table.h"
#include "query/sort.h"

namespace waybill::query {
namespace {

// Which values an accumulator keeps, and in which order it returns them.
struct Ranking {
  enum class Order : std::uint8_t { input, ascending, descending, sort };

  Order order;
  bool keeps_last = false;
  // It has no argument `n`, and returns one value instead of an array.
  bool is_single = false;
};
using Order = Ranking::Order;

constexpr auto rankings = make_name_table<Ranking>({
    {"$firstN", {Order::input}},
    {"$lastN", {Order::input, true}},
    {"$minN", {Order::ascending}},
    {"$maxN", {Order::descending}},
    {"$topN", {Order::sort}},
    {"$bottomN", {Order::sort, true}},
    {"$top", {Order::sort, false, true}},
    {"$bottom", {Order::sort, true, true}},
});

class RankingAccumulator final : public Accumulator {
 public:
  // `sort` is null unless the order is Order::sort.
  RankingAccumulator(Ranking ranking, Collation collation, std::size_t max_count,
                     std::shared_ptr<const Sort> sort = {})
      : ranking_(ranking), collation_(collation), max_count_(max_count), sort_(std::move(sort)) {}

  Status add_document(DocumentView document, ValueView value) override {
    if (sort_ == nullptr) return add_value(value);
    ASSIGN_OR_RETURN(std::string key, sort_->get_sort_key(document));
    add_entry(std::move(key), value);
    return {};
  }

  Status add_value(ValueView value) override {
    std::string key;
    if (ranking_.order != Order::input) {
      if (value.is_nullish()) return {};
      document::append_key(key, value,
                           ranking_.order == Order::ascending ? document::Direction::ascending
                                                              : document::Direction::descending,
                           collation_);
    }
    add_entry(std::move(key), value);
    return {};
  }

  bool is_saturated() const override {
    return ranking_.order == Order::input && !ranking_.keeps_last && entries_.size() == max_count_;
  }

  Value get_result() const override {
    if (ranking_.is_single) return entries_.empty() ? Value::make_null() : entries_.begin()->second;
    document::Builder values = document::Builder::make_array();
    for (const auto& [key, value] : entries_) values.append_value("", value);
    return Value::make_array(values.finish());
  }

  // An array in which each key precedes its value.
  Value get_state() const override {
    document::Builder state = document::Builder::make_array();
    for (const auto& [key, value] : entries_) state.append_binary("", key).append_value("", value);
    return Value::make_array(state.finish());
  }

  Status merge_state(ValueView state) override {
    if (!state.is_array()) return make_state_error();
    const DocumentView parts = state.as_document();
    for (auto part = parts.begin(); part != parts.end(); ++part) {
      const ValueView key = part->value;
      if (key.type() != BsonType::binary || ++part == parts.end()) return make_state_error();
      add_entry(std::string(key.as_binary()), part->value);
    }
    return {};
  }

  std::size_t get_memory_bytes() const override { return memory_bytes_; }

 private:
  // Equal keys stay in the order of their input.
  using Entries = std::multimap<std::string, Value>;

  static std::size_t get_entry_bytes(const Entries::value_type& entry) {
    return 2 * sizeof(entry) + entry.first.size() + entry.second.view().payload().size();
  }

  void add_entry(std::string key, ValueView value) {
    if (entries_.size() == max_count_) {
      const auto evicted = ranking_.keeps_last ? entries_.begin() : std::prev(entries_.end());
      if (ranking_.keeps_last ? key < evicted->first : key >= evicted->first) return;
      memory_bytes_ -= get_entry_bytes(*evicted);
      entries_.erase(evicted);
    }
    memory_bytes_ += get_entry_bytes(
        *entries_.emplace(std::move(key), value.is_missing() ? document::null_value : value));
  }

  Ranking ranking_;
  Collation collation_;
  std::size_t max_count_;
  std::shared_ptr<const Sort> sort_;
  Entries entries_;
  std::size_t memory_bytes_ = sizeof(*this);
};

Result<std::size_t> parse_max_count(ValueView value) {
  const std::optional<std::int64_t> count = value.to_exact_int64();
  if (count > 0) return static_cast<std::size_t>(count.value_or(0));
  int type_code = value.is_number() ? 5787903 : 5787902;
  if (value.type() == BsonType::float64 && !truncate_to_int64(value)) type_code = 31109;
  return make_error(ErrorCode{count ? 5787908 : type_code},
                    "the argument n must be a positive integer, found {}",
                    document::format_value(value));
}

Result<Value> accumulate_elements(Accumulator& accumulator, DocumentView array) {
  // An insertion into a tree, or a number's share of a sort.
  constexpr std::size_t steps_per_element = 16;
  for (const Field& element : array) {
    if (accumulator.is_saturated()) break;
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(steps_per_element));
    RETURN_IF_ERROR(accumulator.add_value(element.value));
  }
  return accumulator.get_result();
}

// The arguments are n and input.
Result<Value> compute_ranking(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::size_t max_count, parse_max_count(arguments[0]));
  if (!arguments[1].is_array())
    return arguments.make_argument_error(5788200, "an array as input", arguments[1]);
  RankingAccumulator accumulator(*find_by_name(rankings, arguments.get_operator_name()),
                                 arguments.get_collation(), max_count);
  return accumulate_elements(accumulator, arguments[1].as_document());
}

Error make_variable_fractions_error() {
  return make_error(ErrorCode{7750300}, "the argument p of $percentile must be a constant");
}

// The arguments are input, method and, for $percentile, p.
Result<Value> compute_percentiles(const Arguments& arguments) {
  const bool has_fractions = arguments.is_given(2);
  if (has_fractions && (!arguments.is_constant(2) || arguments[2].is_missing()))
    return make_variable_fractions_error();
  ASSIGN_OR_RETURN(
      PercentileAccumulator accumulator,
      PercentileAccumulator::create(arguments[1], has_fractions ? arguments[2] : ValueView()));
  if (arguments[0].is_array()) return accumulate_elements(accumulator, arguments[0].as_document());
  RETURN_IF_ERROR(accumulator.add_value(arguments[0]));
  return accumulator.get_result();
}

constexpr Operator define_ranking(std::string_view name, int not_document_code) {
  return define_named_operator(name, compute_ranking, {{{"n", 5787906}, {"input", 5787907}}},
                               not_document_code, 5787901);
}

constexpr auto operators = std::to_array<Operator>({
    define_ranking("$firstN", 5787801),
    define_ranking("$lastN", 5787801),
    define_ranking("$minN", 5787900),
    define_ranking("$maxN", 5787900),
    define_named_operator("$median", compute_percentiles,
                          {{{"input", 40414}, {"method", 40414, true}}}, 7436201, 40415),
    define_named_operator("$percentile", compute_percentiles,
                          {{{"input", 40414}, {"method", 40414, true}, {"p", 40414}}}, 7429703,
                          40415),
});

Result<AccumulatorCall> parse_percentiles(const Operator& definition, ValueView operand,
                                          const QueryContext& context) {
  ASSIGN_OR_RETURN(const std::vector<ValueView> values, match_parameters(definition, operand));
  Expression fractions;
  if (values.size() > 2) {
    ASSIGN_OR_RETURN(fractions, parse_expression(values[2], context));
    if (fractions.constant.view().is_missing()) return make_variable_fractions_error();
  }
  ASSIGN_OR_RETURN(const PercentileAccumulator empty,
                   PercentileAccumulator::create(values[1], fractions.constant));
  AccumulatorCall call{[empty](ValueView) -> Result<std::unique_ptr<Accumulator>> {
    return std::make_unique<PercentileAccumulator>(empty);
  }};
  ASSIGN_OR_RETURN(call.input, parse_expression(values[0], context));
  return call;
}

// Returns the arguments n, input or output, and sortBy if there is one.
Result<std::vector<ValueView>> match_ranking_parameters(std::string_view name, Ranking ranking,
                                                        ValueView operand) {
  if (ranking.order != Order::sort) return match_parameters(*find_operator(name), operand);
  Parameters parameters{{{"n", 5788003}, {"output", 5788004}, {"sortBy", 5788005}}};
  if (ranking.is_single) std::shift_left(parameters.begin(), parameters.end(), 1);
  ASSIGN_OR_RETURN(
      std::vector<ValueView> values,
      match_parameters(define_named_operator(name, nullptr, parameters, 5788001, 5788002),
                       operand));
  static const Value one = Value::make_int32(1);
  if (ranking.is_single) values.insert(values.begin(), one);
  return values;
}

Result<AccumulatorCall> parse_ranking(std::string_view name, Ranking ranking, ValueView operand,
                                      const QueryContext& context) {
  ASSIGN_OR_RETURN(const std::vector<ValueView> values,
                   match_ranking_parameters(name, ranking, operand));
  ASSIGN_OR_RETURN(const Expression count, parse_expression(values[0], context));
  if (count.kind == Expression::Kind::constant) RETURN_IF_ERROR(parse_max_count(count.constant));
  std::shared_ptr<const Sort> sort;
  if (ranking.order == Order::sort) {
    if (!values[2].is_document())
      return make_error(ErrorCode{10065}, "{} requires a document as sortBy", name);
    ASSIGN_OR_RETURN(Sort compiled, Sort::compile(values[2].as_document(), context.collation));
    sort = std::make_shared<const Sort>(std::move(compiled));
  }
  AccumulatorCall call{[ranking, collation = context.collation, count,
                        sort](ValueView key) -> Result<std::unique_ptr<Accumulator>> {
    // The paths in `n` name fields of the group's `_id`.
    Value storage;
    ASSIGN_OR_RETURN(const ValueView value,
                     evaluate_expression(
                         count, key.is_document() ? key.as_document() : DocumentView(), storage));
    ASSIGN_OR_RETURN(const std::size_t max_count, parse_max_count(value));
    return std::make_unique<RankingAccumulator>(ranking, collation, max_count, sort);
  }};
  ASSIGN_OR_RETURN(call.input, parse_expression(values[1], context));
  return call;
}

}  // namespace

std::span<const Operator> get_selection_operators() { return operators; }

Result<std::optional<AccumulatorCall>> parse_selection(std::string_view name, ValueView operand,
                                                       const QueryContext& context) {
  const Ranking* ranking = find_by_name(rankings, name);
  if (ranking == nullptr && name != "$median" && name != "$percentile") return std::nullopt;
  ASSIGN_OR_RETURN(AccumulatorCall call,
                   ranking != nullptr ? parse_ranking(name, *ranking, operand, context)
                                      : parse_percentiles(*find_operator(name), operand, context));
  return call;
}

}  // namespace waybill::query
