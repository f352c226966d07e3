#pragma once

#include <cstdint>
#include <map>

#include "router/changes/change_merger.h"

namespace waybill::router {

// Keeps one request open at the primary of each source of a ChangeMerger, which answers when that
// log may have a selected change.
class ChangeWatcher {
 public:
  // Notifies `fired` when has_fired() becomes true.
  ChangeWatcher(Services& services, Condition& fired) : services_(services), fired_(fired) {}

  // Opens the requests that are missing, and clears has_fired(). Returns false if the merger must
  // poll instead.
  bool watch_sources(const ChangeMerger& merger);
  // True if a source has reported a change or failed.
  bool has_fired() const { return has_fired_; }
  // Call when the merger's scopes change.
  void cancel_requests() { watches_.clear(); }

 private:
  struct Watch {
    explicit Watch(Runtime& runtime) : task(runtime, WorkClass::bulk) {}

    rpc::Peer primary;
    TaskGroup task;
  };

  Task<> wait_for_change(rpc::Peer primary, messages::ChangesRequest request);

  Services& services_;
  Condition& fired_;
  bool has_fired_ = false;
  // By source.
  std::map<std::uint32_t, Watch> watches_;
};

}  // namespace waybill::router
