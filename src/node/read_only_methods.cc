#include "node/read_only_methods.h"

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
  server.permit_read_only_callers(messages::shard_methods::read_catalog);
  server.permit_read_only_callers(messages::shard_methods::list_lost_ranges);
  server.permit_read_only_callers(messages::spare_methods::list_spares);
  server.permit_read_only_callers(replication::get_status_method);
  server.permit_read_only_callers(replication::locate_config_method);
  server.permit_read_only_callers(replication::get_log_time_method);
  server.permit_read_only_callers(replication::scan_snapshot_method);
  server.permit_read_only_callers(replication::compute_digest_method);
  // Another name would release the snapshot of a member's repair.
  server.permit_read_only_callers(
      replication::hold_snapshot_method,
      [](replication::HoldSnapshotRequest& request) { request.clear_member_name(); });
  // These fields make a primary hand over, and tell a recovering member about its set.
  server.permit_read_only_callers(replication::find_primary_method,
                                  [](replication::FindPrimaryRequest& request) {
                                    request.clear_silent_names();
                                    request.clear_known_members();
                                    request.clear_commit_evidence();
                                  });
  // Without an action, it lists the routers.
  server.permit_read_only_callers(
      messages::router_relay::broadcast,
      [](messages::BroadcastRequest& request) { request.mutable_instruction()->clear_action(); });
}

}  // namespace waybill::node
