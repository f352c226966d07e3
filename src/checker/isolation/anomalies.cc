#include "checker/isolation/anomalies.h"

#include <fmt/format.h>

#include <array>
#include <set>
#include <utility>

#include "base/identifiers.h"

namespace waybill::checker {

std::string_view get_anomaly_name(AnomalyType type) {
  static constexpr auto names = std::to_array<std::string_view>(
      {"G0", "G1a", "G1b", "G1c", "G-single", "G-nonadjacent", "lost_update", "duplicate_event",
       "unknown_event", "incompatible_order", "internal_inconsistency", "lost_write",
       "stale_snapshot", "partial_commit", "real_time_order"});
  static_assert(names.size() == to_underlying(AnomalyType::real_time_order) + 1);
  return names[to_underlying(type)];
}

void AnomalyReport::add_anomaly(AnomalyType type, std::string description,
                                std::vector<TransactionIndex> transactions) {
  Example& example = examples_[type];
  if (example.occurrence_count++ > 0 && example.transactions.size() <= transactions.size()) return;
  example.description = std::move(description);
  example.transactions = std::move(transactions);
}

Violations AnomalyReport::get_violations() const {
  Violations violations;
  for (const auto& [type, example] : examples_) {
    std::string text = example.description;
    for (const TransactionIndex index :
         std::set(example.transactions.begin(), example.transactions.end())) {
      text += "\n  " + format_transaction(history_, index);
    }
    if (example.occurrence_count > 1) {
      text += fmt::format("\n  {} occurrences in total", example.occurrence_count);
    }
    violations.push_back({std::string(get_anomaly_name(type)), std::move(text)});
  }
  return violations;
}

}  // namespace waybill::checker
