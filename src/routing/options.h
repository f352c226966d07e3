#pragma once

#include <cstddef>

#include "base/time.h"

namespace waybill::routing {

struct Options {
  // Timeout of one request to the config service.
  Duration fetch_timeout = 2s;
  // The delay after a refresh that brought nothing doubles from the minimum to the maximum.
  Duration minimum_backoff = 2ms;
  Duration maximum_backoff = 200ms;
  // False ignores the deltas that refusals carry. Only the simulator does that, so that its short
  // runs also refresh from the config service.
  bool use_carried_deltas = true;
};

}  // namespace waybill::routing
