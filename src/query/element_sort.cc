#include "query/element_sort.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <vector>

#include "document/compare.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

bool is_direction(ValueView value) { return value.is_number() && std::abs(value.to_double()) == 1; }

ValueView get_sort_value(ValueView element, std::string_view path) {
  constexpr std::int64_t steps_per_value = 3;
  WorkBudget::get_remaining().match_steps -= steps_per_value;
  ValueView value = element.is_document() ? element : ValueView();
  for (std::optional<std::string_view> remaining = path; remaining;) {
    if (!value.is_container()) return document::null_value;
    const auto [child, tail] = WorkBudget::find_first_component(value.as_document(), *remaining);
    value = child;
    remaining = tail;
  }
  return value.is_missing() ? document::null_value : value;
}

int compare_elements(ValueView sort, ValueView left, ValueView right, Collation collation) {
  const auto apply_direction = [](ValueView direction, int order) {
    return direction.to_double() < 0 ? -order : order;
  };
  if (!sort.is_document())
    return apply_direction(sort, document::compare_values(left, right, collation));
  for (const Field& field : sort.as_document()) {
    // The iterator has searched for the end of the name.
    std::int64_t& remaining_steps = WorkBudget::get_remaining().match_steps;
    remaining_steps -= static_cast<std::int64_t>(field.name.size() / WorkBudget::bytes_per_step);
    if (remaining_steps < 0) break;
    if (const int order = document::compare_values(get_sort_value(left, field.name),
                                                   get_sort_value(right, field.name), collation)) {
      return apply_direction(field.value, order);
    }
  }
  return 0;
}

}  // namespace

bool is_valid_element_sort(ValueView sort) {
  if (!sort.is_document()) return is_direction(sort);
  for (const auto& [path, direction] : sort.as_document()) {
    if (!is_direction(direction) || path.empty() || path.starts_with('.') || path.ends_with('.') ||
        path.find("..") != std::string_view::npos) {
      return false;
    }
  }
  return !sort.as_document().empty();
}

// MongoDB leaves equal elements in the order that std::sort gives them. That needs several times as
// many comparisons on a nearly sorted array, so it compares ranks, which a merge sort computes.
void sort_elements(ValueView sort, std::span<ValueView> elements, Collation collation) {
  const auto precedes = [&](std::size_t left, std::size_t right) {
    // Past the limit all elements are equal, which ends the sort soon, and the caller fails.
    return --WorkBudget::get_remaining().match_steps >= 0 &&
           compare_elements(sort, elements[left], elements[right], collation) < 0;
  };
  std::vector<std::size_t> order(elements.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, precedes);
  std::vector<std::pair<std::size_t, ValueView>> ranked(elements.size());
  for (std::size_t index = 0, rank = 0; index < order.size(); ++index) {
    if (index > 0 && precedes(order[index - 1], order[index])) ++rank;
    ranked[order[index]] = {rank, elements[order[index]]};
  }
  if (WorkBudget::get_remaining().match_steps < 0) return;
  std::ranges::sort(ranked, {}, &std::pair<std::size_t, ValueView>::first);
  std::ranges::copy(std::views::values(ranked), elements.begin());
}

}  // namespace waybill::query
