#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace waybill {

// Decides the share of the event loop, of a thread pool and of a connection that work receives.
enum class WorkClass : std::uint8_t {
  control,      // Heartbeats, votes and confirmations. Each step is short.
  point,        // Short client requests and what they wait for, such as commits. The default.
  bulk,         // Long or large client requests.
  maintenance,  // Work that no client waits for: migrations, index builds, expiry, scrubs.
};
inline constexpr std::array work_classes = {WorkClass::control, WorkClass::point, WorkClass::bulk,
                                            WorkClass::maintenance};

constexpr std::string_view get_class_name(WorkClass work_class) {
  constexpr std::string_view names[] = {"control", "point", "bulk", "maintenance"};
  return names[static_cast<std::size_t>(work_class)];
}

template <typename Element>
struct PerWorkClass : std::array<Element, work_classes.size()> {
  Element& operator[](WorkClass work_class) {
    return this->data()[static_cast<std::size_t>(work_class)];
  }
  const Element& operator[](WorkClass work_class) const {
    return this->data()[static_cast<std::size_t>(work_class)];
  }
};

// Divides one resource among the classes by start-time fair queueing. A class that has no work
// leaves its share to the others and saves no credit.
class FairShares {
 public:
  // Returns the class that is next among those for which `has_work(work_class)` is true.
  template <typename Predicate>
  std::optional<WorkClass> find_next_class(const Predicate& has_work) const {
    std::optional<WorkClass> next;
    for (const WorkClass candidate : work_classes) {
      if (has_work(candidate) && (!next || get_start_tag(candidate) < get_start_tag(*next))) {
        next = candidate;
      }
    }
    return next;
  }
  // Records that the result of find_next_class is being served.
  void begin_service(WorkClass work_class) { virtual_time_ = get_start_tag(work_class); }
  // `cost` is in any one unit, such as nanoseconds or bytes.
  void charge_cost(WorkClass work_class, std::uint64_t cost);

 private:
  std::uint64_t get_start_tag(WorkClass work_class) const {
    return std::max(virtual_time_, finish_tags_[work_class]);
  }

  std::uint64_t virtual_time_ = 0;
  PerWorkClass<std::uint64_t> finish_tags_{};
};

}  // namespace waybill
