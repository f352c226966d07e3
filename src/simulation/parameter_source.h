#pragma once

#include <fmt/chrono.h>

#include <set>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "simulated_runtime/random.h"

namespace waybill::simulation {

// Changes to the seed's choice of commands and faults, by name. They affect no other draw.
struct BehaviorSelection {
  std::set<std::string> disabled_names;
  std::set<std::string> emphasized_names;
};

// Draws a run's parameters from its seed and keeps a description of them.
class ParameterSource {
 public:
  ParameterSource(simulated_runtime::Random random, BehaviorSelection selection)
      : random_(random), selection_(std::move(selection)) {}

  template <typename T>
  void draw_value(std::string_view name, T& target,
                  std::initializer_list<std::type_identity_t<T>> values) {
    target = random_.choose_value(values);
    if constexpr (std::is_same_v<T, Duration>) {
      description_ += fmt::format("{}={}ms\n", name, to_seconds(target) * 1000);
    } else {
      description_ += fmt::format("{}={}\n", name, target);
    }
  }

  // Omitting or emphasizing random subsets of the behaviours reaches states that a constant
  // mixture rarely does (swarm testing).
  int draw_weight(const std::string& name, int typical_weight) {
    const int factor = random_.choose_value({0, 0, 1, 1, 1, 4});
    const int weight = typical_weight * select_value(name, factor, 0, 8);
    description_ += fmt::format("weight.{}={}\n", name, weight);
    return weight;
  }

  // For a behaviour that a run has or lacks as a whole.
  bool draw_switch(const std::string& name, double probability) {
    const bool is_on = select_value(name, random_.draw_boolean(probability), false, true);
    description_ += fmt::format("{}={}\n", name, is_on);
    return is_on;
  }

  // One "name=value" line per draw.
  const std::string& get_description() const { return description_; }
  // Every name passed to draw_weight or draw_switch.
  const std::set<std::string>& get_weighted_names() const { return weighted_names_; }

 private:
  template <typename T>
  T select_value(const std::string& name, T drawn, T if_disabled, T if_emphasized) {
    weighted_names_.insert(name);
    if (selection_.emphasized_names.contains(name)) return if_emphasized;
    return selection_.disabled_names.contains(name) ? if_disabled : drawn;
  }

  simulated_runtime::Random random_;
  BehaviorSelection selection_;
  std::set<std::string> weighted_names_;
  std::string description_;
};

// Chooses among named behaviours, with weights drawn from the seed.
template <typename Behavior>
class WeightedChoice {
 public:
  struct Entry {
    std::string name;
    int weight;
    Behavior behavior;
  };

  WeightedChoice(ParameterSource& source, std::vector<Entry> entries)
      : entries_(std::move(entries)) {
    for (Entry& entry : entries_) {
      entry.weight = source.draw_weight(entry.name, entry.weight);
      total_weight_ += entry.weight;
    }
  }

  // Returns null if every weight is zero.
  const Entry* choose_entry(simulated_runtime::Random& random) const {
    std::int64_t remainder = random.draw_between(0, std::max(total_weight_ - 1, 0));
    for (const Entry& entry : entries_) {
      remainder -= entry.weight;
      if (remainder < 0) return &entry;
    }
    return nullptr;
  }

 private:
  std::vector<Entry> entries_;
  int total_weight_ = 0;
};

}  // namespace waybill::simulation

// Assigns one of the values to `object.field`, and describes it as "field=value".
#define DRAW_PARAMETER(source, object, field, ...) \
  (source).draw_value(#field, (object).field, {__VA_ARGS__})
