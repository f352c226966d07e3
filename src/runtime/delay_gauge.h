#pragma once

#include <functional>
#include <string>

#include "runtime/scheduler.h"

namespace waybill {

class Runtime;

// Adds a delay to the node's metrics and to its record of stalls, for as long as it exists:
//
//   DelayGauge apply_delay_{runtime, "unapplied_entry", [this] { return get_unapplied_age(); }};
//
// `name` is snake_case. `measure_delay` is called several times a second on the loop thread, and
// returns how long the oldest pending work has waited, or zero if there is none.
class DelayGauge : public ListHook<> {
 public:
  DelayGauge(Runtime& runtime, std::string name, std::function<Duration()> measure_delay);
  DelayGauge(const DelayGauge&) = delete;
  DelayGauge& operator=(const DelayGauge&) = delete;
  ~DelayGauge() = default;

  const std::string& get_name() const { return name_; }
  Duration measure_delay() const { return measure_delay_(); }

 private:
  std::string name_;
  std::function<Duration()> measure_delay_;
};

}  // namespace waybill
