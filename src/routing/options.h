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
  // False ignores the deltas that refusals carry. Only for comparisons: every router then asks the
  // config service after each migration. See journal/routing_refresh.md.
  bool use_carried_deltas = true;
  // False fetches a full map on every refresh. Only for comparisons, as above.
  bool use_incremental_refresh = true;
};

}  // namespace waybill::routing
