#pragma once

#include <optional>
#include <string>

#include "replication/entry.h"
#include "replication/options.h"
#include "rpc/server.h"
#include "storage/store/store.h"

namespace waybill::replication {

// What every part of one Replica needs: its surroundings, and the condition of its Store.
struct MemberContext {
  Runtime& runtime;
  // See Replica::get_options.
  Options options;
  const std::string name;
  storage::Store& store;
  rpc::Server& server;

  // Each has one writer: LocalMember, registry_watcher.cc, Rebuild, Repair and Applier.
  bool is_started = false;
  // The member may not vote while it is recovering, because it does not know the current members
  // yet. See watch_registry and wait_for_announcements.
  bool awaits_registry = false;
  bool is_rebuilding = false;
  // Why the applied state cannot be trusted.
  std::optional<Error> damage;
  LogPosition applied_position;
};

}  // namespace waybill::replication
