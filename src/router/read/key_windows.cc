#include "router/read/key_windows.h"

#include <algorithm>

#include "base/check.h"
#include "document/builder.h"
#include "query/match/match_node.h"
#include "router/evaluation.h"

namespace waybill::router {

using document::DocumentView;

KeyWindows::KeyWindows(std::string filter, document::Collation collation,
                       const document::ShardKeyPattern& pattern, bool may_divide)
    : filter_(std::make_unique<const std::string>(std::move(filter))),
      selection_(select_routed_keys(DocumentView(*filter_), pattern, collation)),
      has_all_keys_(selection_.has_all_keys()),
      end_index_(selection_.intervals.size()) {
  if (end_index_ <= max_interval_count) return;
  is_divided_ = may_divide &&
                (selection_.is_exact || (collation.is_simple() && index_listed_values(pattern)));
  selection_.are_document_keys &= is_divided_;
  if (!is_divided_ && end_index_ > max_undivided_count) merge_intervals();
}

KeyWindows::KeyWindows(std::vector<std::string> keys) : end_index_(keys.size()) {
  selection_.intervals.clear();
  for (std::string& key : keys) {
    std::string max = key + '\0';
    selection_.intervals.push_back({std::move(key), std::move(max)});
  }
  selection_.is_exact = false;
  selection_.are_document_keys = true;
}

void KeyWindows::merge_intervals() {
  const IntervalSet& intervals = selection_.intervals;
  IntervalSet merged;
  for (std::size_t index = 0; index < max_interval_count; ++index) {
    merged.push_back({intervals[index * end_index_ / max_interval_count].min,
                      intervals[(index + 1) * end_index_ / max_interval_count - 1].max});
  }
  selection_ = {std::move(merged)};
  listed_values_ = {};
  end_index_ = max_interval_count;
}

Task<KeyWindows> KeyWindows::plan(Runtime& runtime, std::string_view filter,
                                  document::Collation collation, const CollectionView& view,
                                  bool may_divide) {
  return run_query_step(
      runtime, filter.size(),
      [owned_filter = std::string(filter), collation, pattern = view.pattern, may_divide] {
        return KeyWindows(owned_filter, collation, *pattern, may_divide);
      });
}

bool KeyWindows::index_listed_values(const document::ShardKeyPattern& pattern) {
  for (const document::Field& field : DocumentView(*filter_)) {
    if (field.name != pattern.get_fields().front().path ||
        !query::is_operator_document(field.value))
      continue;
    listing_field_ = field;
    for (const auto& [index, value] : field.value.as_document().get("$in").as_document()) {
      if (value.is_array() || value.type() == document::BsonType::regex) return false;
      ListedValue& listed = listed_values_.emplace_back(std::string(), value);
      pattern.append_field_key(listed.key, 0, value);
    }
    std::ranges::sort(listed_values_, {}, &ListedValue::key);
    return !listed_values_.empty();
  }
  return false;
}

IntervalSet KeyWindows::take_window(document::Direction direction) {
  CHECK(!empty(), "no window remains of interval count={}", selection_.intervals.size());
  if (!is_divided_) {
    begin_index_ = end_index_;
    return std::move(selection_.intervals);
  }
  const std::size_t count = std::min(max_interval_count, end_index_ - begin_index_);
  const bool is_ascending = direction == document::Direction::ascending;
  const auto window = std::span(selection_.intervals)
                          .subspan(is_ascending ? begin_index_ : end_index_ - count, count);
  if (is_ascending) {
    begin_index_ += count;
  } else {
    end_index_ -= count;
  }
  return {std::move_iterator(window.begin()), std::move_iterator(window.end())};
}

IntervalSet KeyWindows::take_ranges(const routing::RoutingTable& table,
                                    document::Direction direction, int range_count) {
  CHECK(is_one_interval());
  document::KeyInterval& rest = selection_.intervals.front();
  document::KeyInterval window = rest;
  for (; range_count > 0 && !rest.empty(); --range_count) {
    if (direction == document::Direction::ascending) {
      rest.min = window.max = std::min<std::string_view>(rest.max, table.find_range(rest.min).max);
    } else {
      rest.max = window.min =
          std::max<std::string_view>(rest.min, table.find_range_below(rest.max).min);
    }
  }
  if (rest.empty()) begin_index_ = end_index_;
  return {std::move(window)};
}

std::string KeyWindows::make_filter(const IntervalSet& window) const {
  if (selection_.is_exact) return {};
  // The keys of a value are those that begin with its own.
  const auto is_before_window = [&](const ListedValue& listed) {
    return listed.key < window.front().min && !window.front().min.starts_with(listed.key);
  };
  document::Builder values = document::Builder::make_array();
  for (auto listed = std::ranges::partition_point(listed_values_, is_before_window);
       listed != listed_values_.end() && listed->key < window.back().max; ++listed) {
    values.append_value("", listed->value);
  }
  const std::string array = values.finish();
  const char* const whole_list = listing_field_.value.as_document().get("$in").payload().data();
  document::Builder filter;
  for (const document::Field& field : DocumentView(*filter_)) {
    if (field.name.data() != listing_field_.name.data()) {
      filter.append_field(field);
      continue;
    }
    filter.begin_document(field.name);
    for (const auto& [name, operand] : field.value.as_document()) {
      const bool is_list = operand.payload().data() == whole_list;
      filter.append_value(name, is_list ? DocumentView(array).as_array_value() : operand);
    }
    filter.end_nested();
  }
  return filter.finish();
}

std::string KeyWindows::make_key_order_hint() {
  return document::Builder()
      .begin_document("hint")
      .append_int32("$natural", 1)
      .end_nested()
      .finish();
}

}  // namespace waybill::router
