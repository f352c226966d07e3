#include "query/window/window_evaluator.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"
#include "query/arithmetic.h"
#include "query/spill/stage_resources.h"
#include "query/window/pair_accumulators.h"

namespace waybill::query {
namespace {

using Feeding = WindowFunction::Feeding;
using Kind = WindowFunction::Kind;

constexpr std::size_t block_row_count = 1024;

std::size_t get_size(const Value& state) { return sizeof(state) + state.view().payload().size(); }

bool is_date(ValueView value) { return value.type() == BsonType::date; }

// A row's fields are named by their indexes, since a missing value leaves none.
void append_cell(document::Builder& row, std::size_t index, ValueView value) {
  row.append_value(fmt::format_int(index).c_str(), value);
}

Result<Value> make_document_state(const WindowFunction& function, DocumentView document,
                                  ValueView input) {
  ASSIGN_OR_RETURN(const auto accumulator, function.make_accumulator({}));
  RETURN_IF_ERROR(accumulator->add_document(document, input));
  return accumulator->get_state();
}

}  // namespace

Result<std::string> Partition::make_row(const WindowSpecification& specification,
                                        DocumentView document) {
  document::Builder row;
  row.append_int32("count", static_cast<std::int32_t>(2 + specification.functions.size()));
  const auto has_function = [&](auto predicate) {
    return std::ranges::any_of(specification.functions, predicate);
  };
  Value storage;
  if (has_function([](const WindowFunction& function) {
        return function.bounds.is_range || function.kind == Kind::derivative ||
               function.kind == Kind::linear_fill;
      })) {
    ASSIGN_OR_RETURN(const ValueView position,
                     evaluate_expression(specification.sorted_field, document, storage));
    append_cell(row, 0, position);
  }
  if (has_function([](const WindowFunction& function) {
        return function.kind == Kind::rank || function.kind == Kind::dense_rank;
      })) {
    ASSIGN_OR_RETURN(const std::string key, specification.sort.get_sort_key(document));
    append_cell(row, 1, Value::make_string(key));
  }
  for (std::size_t index = 0; index < specification.functions.size(); ++index) {
    const WindowFunction& function = specification.functions[index];
    ASSIGN_OR_RETURN(ValueView input, evaluate_expression(function.input, document, storage));
    if (function.feeding == Feeding::states) {
      ASSIGN_OR_RETURN(storage, make_document_state(function, document, input));
      input = storage;
    }
    append_cell(row, 2 + index, input);
    if (row.size() > default_pipeline_memory_bytes)
      return make_memory_error("one document of $setWindowFields", default_pipeline_memory_bytes);
  }
  return row.finish();
}

void Partition::add_row(DocumentView row) {
  auto field = row.begin();
  const auto cell_count = static_cast<std::size_t>(field->value.as_int32());
  ++field;
  for (std::size_t index = 0; index < cell_count; ++index) {
    const bool is_present = field != row.end() && field->name == fmt::format_int(index).c_str();
    const ValueView value = is_present ? field->value : ValueView();
    offsets_.push_back(static_cast<std::uint32_t>(bytes_.size()));
    bytes_.append(1, static_cast<char>(value.type())).append(value.payload());
    if (is_present) ++field;
  }
  ++row_count_;
}

ValueView Partition::get_cell(std::size_t row_index, std::size_t cell_index) const {
  const char* const cell =
      &bytes_[offsets_[row_index * (offsets_.size() / row_count_) + cell_index]];
  const auto type = static_cast<BsonType>(*cell);
  return ValueView(type, {cell + 1, document::get_payload_size(type, cell + 1)});
}

std::size_t WindowEvaluator::get_memory_bytes() const {
  return result_.view().payload().size() + suffix_bytes_ + (tail_ ? tail_->get_memory_bytes() : 0);
}

Result<Value> WindowEvaluator::compute_result(std::size_t row_index, DocumentView document) {
  const ValueView input = get_input(row_index);
  switch (function_.kind) {
    case Kind::accumulation:
    case Kind::derivative: {
      ASSIGN_OR_RETURN(const Window window, find_window(row_index, document));
      return function_.kind == Kind::derivative ? compute_derivative(window)
                                                : accumulate_window(window);
    }
    case Kind::document_number:
    case Kind::rank:
    case Kind::dense_rank:
      return compute_rank(row_index);
    case Kind::shift: {
      const std::int64_t index = static_cast<std::int64_t>(row_index) + function_.offset;
      if (index < 0 || std::cmp_greater_equal(index, partition_.size())) return function_.parameter;
      const ValueView value = get_input(static_cast<std::size_t>(index));
      return value.is_missing() ? function_.parameter : Value(value);
    }
    case Kind::exponential_average:
      return compute_exponential_average(input);
    case Kind::last_value:
      if (!input.is_nullish() || row_index == 0)
        result_ = Value(input.is_nullish() ? document::null_value : input);
      return result_;
    case Kind::linear_fill:
      break;
  }
  return interpolate_value(row_index);
}

Result<WindowEvaluator::Window> WindowEvaluator::find_window(std::size_t row_index,
                                                             DocumentView document) const {
  const WindowBounds& bounds = function_.bounds;
  const auto size = static_cast<std::int64_t>(partition_.size());
  const auto find_index = [&](std::int64_t offset, std::int64_t addend) {
    const std::int64_t index =
        static_cast<std::int64_t>(row_index) + std::clamp(offset, -size - 1, size) + addend;
    return static_cast<std::size_t>(std::clamp<std::int64_t>(index, 0, size));
  };
  const Window window{find_index(bounds.lower_offset.value_or(-size), 0),
                      find_index(bounds.upper_offset.value_or(size), 1)};
  return bounds.is_range ? apply_range(window, row_index, document) : window;
}

Result<WindowEvaluator::Window> WindowEvaluator::apply_range(Window window, std::size_t row_index,
                                                             DocumentView document) const {
  const WindowBounds& bounds = function_.bounds;
  const ValueView position = partition_.get_position(row_index);
  if (bounds.has_unit ? !is_date(position) : !position.is_number()) {
    int code = is_date(position) ? 5429413 : 5429414;
    if (bounds.has_unit) code = 5429513;
    return make_error(ErrorCode{code},
                      "a range {} a unit requires {} in the sortBy field, found {}",
                      bounds.has_unit ? "with" : "without", bounds.has_unit ? "dates" : "numbers",
                      document::format_value(position));
  }
  // Returns the number of rows below the bound, or with `greatest_order` 0 also at it.
  const auto count_rows = [&](const Expression& expression,
                              int greatest_order) -> Result<std::size_t> {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView bound, evaluate_expression(expression, document, storage));
    std::size_t count = 0;
    for (std::size_t step = std::bit_floor(partition_.size()); step > 0; step /= 2) {
      if (count + step <= partition_.size() &&
          document::compare_values(partition_.get_position(count + step - 1), bound) <=
              greatest_order) {
        count += step;
      }
    }
    return count;
  };
  if (bounds.lower_value) {
    ASSIGN_OR_RETURN(window.begin, count_rows(*bounds.lower_value, -1));
  }
  if (bounds.upper_value) {
    ASSIGN_OR_RETURN(window.end, count_rows(*bounds.upper_value, 0));
  }
  window.end = std::max(window.begin, window.end);
  return window;
}

Result<std::unique_ptr<Accumulator>> WindowEvaluator::make_accumulator() const {
  return function_.make_accumulator({});
}

Status WindowEvaluator::add_row(Accumulator& accumulator, std::size_t row_index) const {
  const ValueView input = get_input(row_index);
  RETURN_IF_ERROR(function_.feeding == Feeding::states ? accumulator.merge_state(input)
                                                       : accumulator.add_value(input));
  if (accumulator.get_memory_bytes() + suffix_bytes_ <= memory_limit_bytes_) return {};
  return make_memory_error("one window of $setWindowFields", memory_limit_bytes_);
}

Status WindowEvaluator::compute_suffix_states(std::size_t begin_index) {
  for (const Value& state : std::exchange(suffix_states_, {})) suffix_bytes_ -= get_size(state);
  for (std::size_t index = split_index_ - block_states_.size() * block_row_count;
       index > begin_index && suffix_states_.size() < block_row_count; --index) {
    ASSIGN_OR_RETURN(const auto suffix, make_accumulator());
    RETURN_IF_ERROR(add_row(*suffix, index - 1));
    const std::vector<Value>& states = suffix_states_.empty() ? block_states_ : suffix_states_;
    if (!states.empty()) RETURN_IF_ERROR(suffix->merge_state(states.back()));
    suffix_bytes_ += get_size(suffix_states_.emplace_back(suffix->get_state()));
  }
  return {};
}

Status WindowEvaluator::restart_accumulation(Window window) {
  block_states_.clear();
  suffix_states_.clear();
  suffix_bytes_ = 0;
  const bool will_slide = function_.bounds.lower_offset || function_.bounds.lower_value;
  split_index_ = will_slide && function_.feeding != Feeding::values ? window.end : window.begin;
  RETURN_IF_ERROR(compute_suffix_states(window.begin));
  while (split_index_ - window.begin > (block_states_.size() + 1) * block_row_count) {
    block_states_.push_back(std::move(suffix_states_.back()));
    suffix_states_.pop_back();
    RETURN_IF_ERROR(compute_suffix_states(window.begin));
  }
  window_ = {window.begin, split_index_};
  ASSIGN_OR_RETURN(tail_, make_accumulator());
  return {};
}

Result<Value> WindowEvaluator::accumulate_window(Window window) {
  if (tail_ && window == window_) return result_;
  // The addition of months can also move a bound backward.
  if (!tail_ || window.begin > split_index_ || window.begin < window_.begin ||
      window.end < window_.end)
    RETURN_IF_ERROR(restart_accumulation(window));
  for (std::size_t index = window_.end; index < window.end; ++index)
    RETURN_IF_ERROR(add_row(*tail_, index));
  window_ = window;
  if (window.begin == split_index_) return result_ = tail_->get_result();
  ASSIGN_OR_RETURN(const auto whole, make_accumulator());
  const std::size_t suffix_index = split_index_ - window.begin - 1;
  if (suffix_index / block_row_count < block_states_.size()) {
    for (; block_states_.size() > suffix_index / block_row_count; block_states_.pop_back())
      suffix_bytes_ -= get_size(block_states_.back());
    RETURN_IF_ERROR(compute_suffix_states(window.begin));
  }
  RETURN_IF_ERROR(whole->merge_state(suffix_states_[suffix_index % block_row_count]));
  if (window.end > split_index_) RETURN_IF_ERROR(whole->merge_state(tail_->get_state()));
  return result_ = whole->get_result();
}

Result<Value> WindowEvaluator::compute_derivative(Window window) const {
  if (window.begin == window.end) return Value::make_null();
  const ValueView unit_ms = function_.parameter;
  for (const std::size_t index : {window.begin, window.end - 1}) {
    const ValueView position = partition_.get_position(index);
    if (unit_ms.is_missing() ? position.is_number() : is_date(position)) continue;
    const int code_without_unit = is_date(position) ? 5624901 : 5624902;
    return make_error(
        ErrorCode{unit_ms.is_missing() ? code_without_unit : 5624900},
        "$derivative requires dates in the sortBy field with a unit, and numbers without, found {}",
        document::format_value(position));
  }
  const ValueView first = get_input(window.begin);
  const ValueView last = get_input(window.end - 1);
  if (!(first.is_number() && last.is_number()) && !(is_date(first) && is_date(last)))
    return make_error(ErrorCode{5624903}, "the input of $derivative must be numbers or dates");
  const Value rise = subtract_numbers(convert_date_to_number(last), convert_date_to_number(first));
  const Value run =
      subtract_numbers(convert_date_to_number(partition_.get_position(window.end - 1)),
                       convert_date_to_number(partition_.get_position(window.begin)));
  if (!run.view().is_truthy()) return Value::make_null();
  const Value slope = divide_numbers(rise, run);
  return unit_ms.is_missing() ? slope
                              : compute_widening(ArithmeticOperation::multiply, slope, unit_ms);
}

Value WindowEvaluator::compute_rank(std::size_t row_index) {
  const bool is_first = row_index == 0;
  if (is_first || function_.kind == Kind::document_number ||
      !partition_.get_rank_key(row_index).is_identical(partition_.get_rank_key(row_index - 1))) {
    const bool is_dense = !is_first && function_.kind == Kind::dense_rank;
    result_ = Value::make_integer(
        1 + (is_dense ? result_.view().to_int64() : static_cast<std::int64_t>(row_index)));
  }
  return result_;
}

Value WindowEvaluator::compute_exponential_average(ValueView input) {
  using enum ArithmeticOperation;
  if (!input.is_number()) return result_.view().is_missing() ? Value::make_null() : result_;
  if (result_.view().is_missing())
    return result_ = compute_widening(multiply, input, Value::make_double(1));
  const Value remainder = Value::make_double(1 - function_.parameter.view().as_double());
  return result_ = compute_widening(add, compute_widening(multiply, input, function_.parameter),
                                    compute_widening(multiply, result_, remainder));
}

Status WindowEvaluator::check_interpolated_position(std::size_t row_index) const {
  const ValueView position = partition_.get_position(row_index);
  const ValueView first = partition_.get_position(0);
  if (!(position.is_number() && first.is_number()) && !(is_date(position) && is_date(first))) {
    return make_error(
        ErrorCode::type_mismatch,
        "$linearFill requires only numbers or only dates in the sortBy field, found {}",
        document::format_value(position));
  }
  if (row_index == 0 ||
      !document::are_values_equal(position, partition_.get_position(row_index - 1)))
    return {};
  return make_error(ErrorCode{6050106}, "$linearFill does not accept the repeated sortBy value {}",
                    document::format_value(position));
}

Result<Value> WindowEvaluator::interpolate_value(std::size_t row_index) {
  RETURN_IF_ERROR(check_interpolated_position(row_index));
  next_known_index_ = std::max(next_known_index_, row_index);
  while (next_known_index_ < partition_.size() && get_input(next_known_index_).is_nullish())
    ++next_known_index_;
  if (next_known_index_ == partition_.size()) return Value::make_null();
  const ValueView next = get_input(next_known_index_);
  if (!next.is_number())
    return make_error(ErrorCode::type_mismatch, "$linearFill requires numbers, found {}",
                      document::format_value(next));
  if (next_known_index_ == row_index) {
    known_index_ = row_index;
    return Value(next);
  }
  if (!known_index_) return Value::make_null();
  RETURN_IF_ERROR(check_interpolated_position(next_known_index_));
  const auto get_distance = [&](std::size_t index) {
    return subtract_numbers(convert_date_to_number(partition_.get_position(index)),
                            convert_date_to_number(partition_.get_position(*known_index_)));
  };
  const ValueView known = get_input(*known_index_);
  const Value slope =
      divide_numbers(subtract_numbers(next, known), get_distance(next_known_index_));
  return compute_widening(
      ArithmeticOperation::add, known,
      compute_widening(ArithmeticOperation::multiply, get_distance(row_index), slope));
}

}  // namespace waybill::query
