#include "shard/administration/claim_reporter.h"

#include <algorithm>

#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

namespace config_methods = messages::config_methods;

bool has_claim(const Catalog& catalog) {
  const std::uint64_t config_set_id = catalog.get_config_set_id();
  return config_set_id != 0 && config_set_id != messages::retired_config_set_id &&
         std::ranges::any_of(catalog.get_collections(),
                             [](const auto& entry) { return !entry.second.owned.empty(); });
}

// Returns the time after which the next report is due.
Task<Duration> send_report(const LogContext& context, rpc::Client& client,
                           const rpc::Peer& member) {
  const MonotonicTime deadline =
      context.runtime.get_deadline_after(config_methods::claim_report_timeout);
  messages::ReportClaimRequest request;
  request.set_shard_name(client.get_identity().set_name);
  request.set_member_name(client.get_identity().member_name);
  request.set_config_set_id(context.catalog.get_config_set_id());
  const auto reply = co_await client.call(config_methods::report_claim, member, request, deadline);
  co_return reply.ok() ? Duration() : config_methods::claim_report_retry_delay;
}

Task<> report_to_member(const LogContext& context, rpc::Client& client, rpc::Peer member) {
  while (true) {
    if (!has_claim(context.catalog)) {
      co_await context.catalog.wait_for_change();
      continue;
    }
    const Duration delay = co_await send_report(context, client, member);
    co_await sleep_for(context.runtime, delay);
  }
}

}  // namespace

Task<> run_claim_reports(const LogContext& context, rpc::Client& client) {
  const replication::ReplicaSet& config_set = context.options.config_set;
  TaskGroup reports(context.runtime);
  for (const replication::Member& member : config_set.members()) {
    reports.spawn(report_to_member(context, client, {config_set.name(), member.address()}));
  }
  co_await reports.wait_until_empty();
}

}  // namespace waybill::shard
