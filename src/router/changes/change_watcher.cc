#include "router/changes/change_watcher.h"

namespace waybill::router {
namespace {

// Above the time for which a member holds the request.
constexpr Duration wait_timeout = 30s;

}  // namespace

bool ChangeWatcher::watch_sources(const ChangeMerger& merger) {
  has_fired_ = false;
  const auto positions = merger.list_wait_positions(services_);
  if (!positions) return false;
  std::erase_if(watches_, [&](const auto& entry) {
    const auto& [id, watch] = entry;
    return watch.task.get_task_count() == 0 || !positions->contains(id) ||
           positions->at(id).primary != watch.primary;
  });
  for (const auto& [id, position] : *positions) {
    const auto [entry, is_new] = watches_.try_emplace(id, services_.runtime);
    if (!is_new) continue;
    messages::ChangesRequest request = merger.get_selection();
    request.set_next_index(position.next_index);
    entry->second.primary = position.primary;
    entry->second.task.spawn(wait_for_change(position.primary, std::move(request)));
  }
  return true;
}

// A ReplicaSetClient would take the wait for a silent primary, so this calls the member directly.
Task<> ChangeWatcher::wait_for_change(rpc::Peer primary, messages::ChangesRequest request) {
  while (true) {
    const Result<messages::WaitForChangesReply> reply =
        co_await services_.rpc_client.call(messages::wait_for_changes_method, primary, request,
                                           services_.runtime.get_deadline_after(wait_timeout));
    if (!reply.ok() || reply->has_changes()) break;
    request.set_next_index(reply->next_index());
  }
  has_fired_ = true;
  fired_.notify_all();
}

}  // namespace waybill::router
