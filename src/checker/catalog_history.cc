#include "checker/catalog_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <deque>
#include <unordered_map>
#include <vector>

namespace waybill::checker {
namespace {

using CatalogState = std::map<std::string, Definitions>;
using OperationSet = std::bitset<max_catalog_operation_count>;

// Returns false if `operation` cannot succeed in `state`.
bool apply_operation(const CatalogOperation& operation, CatalogState& state) {
  const auto entry = state.find(operation.name);
  const bool exists = entry != state.end();
  switch (operation.action) {
    case CatalogAction::create:
      state.try_emplace(operation.name);
      return true;
    case CatalogAction::drop:
      state.erase(operation.name);
      return true;
    case CatalogAction::rename:
      if (state.contains(operation.target)) return false;
      [[fallthrough]];
    case CatalogAction::replace_target:
      if (!exists) return false;
      state[operation.target] = std::move(entry->second);
      state.erase(entry);
      return true;
    case CatalogAction::define:
      return state[operation.name].emplace(operation.field, operation.value).second;
    case CatalogAction::redefine:
      return exists && !entry->second.insert_or_assign(operation.field, operation.value).second;
    case CatalogAction::undefine:
      if (exists) entry->second.erase(operation.field);
      return exists;
    case CatalogAction::read:
      break;
  }
  return exists ? operation.definitions == entry->second : !operation.definitions;
}

// Visits the orders with fewer unknown operations first, and skips an order that reaches the state
// of a visited one with the same completed operations and a superset of its unknown ones.
class OrderSearch {
 public:
  explicit OrderSearch(std::span<const CatalogOperation> operations) : operations_(operations) {
    CHECK(operations.size() <= max_catalog_operation_count, "size={}", operations.size());
    for (std::size_t index = 0; index < operations.size(); ++index) {
      completed_[index] = operations[index].outcome == Outcome::completed;
    }
  }

  bool find_order() {
    for (pending_.emplace_back(); !pending_.empty();) {
      const Order order = std::move(pending_.front());
      pending_.pop_front();
      if ((order.included & completed_) == completed_) return true;
      if (record_visit(order)) extend_order(order);
    }
    return false;
  }

 private:
  struct Order {
    OperationSet included;
    CatalogState state;
    Duration latest_start_time{};
  };

  bool record_visit(const Order& order) {
    std::vector<OperationSet>& visits = visits_[order.included & completed_][order.state];
    const auto is_subset = [&](const OperationSet& other) {
      return (other & ~order.included).none();
    };
    if (std::ranges::any_of(visits, is_subset)) return false;
    visits.push_back(order.included);
    return true;
  }

  void extend_order(const Order& order) {
    Duration first_end_time = Duration::max();
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      if (completed_[index] && !order.included[index]) {
        first_end_time = std::min(first_end_time, operations_[index].end_time);
      }
    }
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      const CatalogOperation& operation = operations_[index];
      if (order.included[index] || operation.outcome == Outcome::refused ||
          operation.start_time > first_end_time || operation.end_time < order.latest_start_time) {
        continue;
      }
      Order next = order;
      if (!apply_operation(operation, next.state)) continue;
      next.included.set(index);
      next.latest_start_time = std::max(order.latest_start_time, operation.start_time);
      pending_.insert(completed_[index] ? pending_.begin() : pending_.end(), std::move(next));
    }
  }

  std::span<const CatalogOperation> operations_;
  OperationSet completed_;
  std::deque<Order> pending_;
  std::unordered_map<OperationSet, std::map<CatalogState, std::vector<OperationSet>>> visits_;
};

}  // namespace

bool is_catalog_linearizable(std::span<const CatalogOperation> operations) {
  return OrderSearch(operations).find_order();
}

std::string format_catalog_history(std::span<const CatalogOperation> operations) {
  constexpr std::array action_names = {"create", "drop",     "rename",   "replace_target",
                                       "define", "redefine", "undefine", "read"};
  constexpr std::array outcome_names = {"completed", "refused", "unknown"};
  std::string text;
  for (const CatalogOperation& operation : operations) {
    text += fmt::format("\n  {:.6f} s to {} {}: {} {} {}", to_seconds(operation.start_time),
                        operation.end_time == Duration::max()
                            ? "any time"
                            : fmt::format("{:.6f} s", to_seconds(operation.end_time)),
                        outcome_names.at(static_cast<std::size_t>(operation.outcome)),
                        action_names.at(static_cast<std::size_t>(operation.action)), operation.name,
                        operation.target);
    if (!operation.field.empty()) text += fmt::format("{}={}", operation.field, operation.value);
    if (operation.definitions) text += fmt::format("{}", *operation.definitions);
  }
  return text;
}

}  // namespace waybill::checker
