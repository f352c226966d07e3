#pragma once

#include <map>

#include "base/hybrid_clock.h"
#include "checker/promises.h"

namespace waybill::checker {

// One event that a consumer of a change stream received.
struct StreamedChange {
  // `append` for an update. `insert`, `remove` and `drop` stand for themselves.
  Action action = Action::insert;
  std::string collection;
  std::int64_t key = 0;
  // The last event of the document after the change, and its event_count.
  Event event = 0;
  std::int64_t event_count = 0;
  HybridTime time{};
};

// `changes` starts when the collections were empty. Replaying it must build each document one
// event at a time, without a refused write, and keep the order of each session's writes. If
// `is_complete`, it must also hold every completed write.
Violations check_change_stream(const History& history, const std::vector<StreamedChange>& changes,
                               bool is_complete);

// The events of each document, by key.
using CollectionState = std::multimap<std::int64_t, std::vector<Event>>;

// The collections that were `restored` to `time` must hold exactly the `changes` up to that time.
Status check_restore(const std::vector<StreamedChange>& changes, HybridTime time,
                     std::map<std::string, CollectionState> restored);

}  // namespace waybill::checker
