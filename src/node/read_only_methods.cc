#include "node/read_only_methods.h"

#include <utility>

#include "messages/change_reader.h"
#include "messages/config_methods.h"
#include "messages/lost_ranges.h"
#include "messages/node_methods.h"
#include "messages/router_relay_methods.h"
#include "messages/settings_methods.h"
#include "messages/shard_methods.h"
#include "messages/spare_methods.h"
#include "replication/methods.h"

namespace waybill::node {

void permit_read_only_methods(rpc::Server& server) {
  server.permit_read_only_callers(messages::get_node_status_method);
  server.permit_read_only_callers(messages::read_clock_method);
  server.permit_read_only_callers(messages::read_changes_method);
  server.permit_read_only_callers(messages::config_methods::list_shards);
  server.permit_read_only_callers(messages::settings_methods::list_settings);
  server.permit_read_only_callers(messages::shard_methods::list_lost_ranges);
  server.permit_read_only_callers(messages::spare_methods::list_spares);
  server.permit_read_only_callers(replication::get_status_method);
  server.permit_read_only_callers(replication::locate_config_method);
  server.permit_read_only_callers(replication::get_log_time_method);
  server.permit_read_only_callers(replication::scan_snapshot_method);
  server.permit_read_only_callers(replication::compute_digest_method);
  // Each of the following requests is rebuilt from its harmless fields, so that a new field is
  // denied by default. The others would pass the shard to another config service, or retire it.
  server.permit_read_only_callers(
      messages::shard_methods::read_catalog, [](messages::ReadCatalogRequest& request) {
        const messages::ReadCatalogRequest received = std::exchange(request, {});
        request.set_min_incarnation(received.min_incarnation());
        request.set_max_bytes(received.max_bytes());
      });
  // A member_name would release the snapshot of that member's repair.
  server.permit_read_only_callers(
      replication::hold_snapshot_method, [](replication::HoldSnapshotRequest& request) {
        const replication::HoldSnapshotRequest received = std::exchange(request, {});
        request.set_time(received.time());
        request.set_duration_ms(received.duration_ms());
        request.set_is_backed_up(received.is_backed_up());
      });
  // The other fields make a primary hand over, and tell a recovering member about its set.
  server.permit_read_only_callers(
      replication::find_primary_method, [](replication::FindPrimaryRequest& request) {
        const replication::FindPrimaryRequest received = std::exchange(request, {});
        request.set_minimum_term(received.minimum_term());
        request.set_wait_ms(received.wait_ms());
        request.set_accepts_self(received.accepts_self());
        if (received.has_known_version()) request.set_known_version(received.known_version());
      });
  // Without an action, it lists the routers.
  server.permit_read_only_callers(
      messages::router_relay::broadcast, [](messages::BroadcastRequest& request) {
        const messages::BroadcastRequest received = std::exchange(request, {});
        request.mutable_instruction()->set_id(received.instruction().id());
      });
}

}  // namespace waybill::node
