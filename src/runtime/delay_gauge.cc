#include "runtime/delay_gauge.h"

#include "runtime/runtime.h"

namespace waybill {

DelayGauge::DelayGauge(Runtime& runtime, std::string name, std::function<Duration()> measure_delay)
    : name_(std::move(name)), measure_delay_(std::move(measure_delay)) {
  runtime.get_delay_gauges().push_back(*this);
}

}  // namespace waybill
