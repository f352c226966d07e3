#include "node/monitor.h"

#include <absl/strings/numbers.h>

#include "document/json.h"
#include "node/node.h"
#include "node/status_page/files.h"
#include "node/version.h"
#include "replication/replica.h"

namespace waybill::node {
namespace {

void update_gauges(MetricsRegistry& metrics, Node& node) {
  metrics.get_gauge("waybill_node_ready", "1 if /ready succeeds.")
      .set_value(double(node.is_ready()));
  if (const std::optional<WallTime>& expiry = node.get_settings().certificate_expiry) {
    metrics
        .get_gauge("waybill_certificate_expiry_timestamp_seconds",
                   "When the first of the certificates that the process loaded expires.")
        .set_value(to_seconds(expiry->time_since_epoch()));
  }
  if (node.get_replica() == nullptr) return;
  const replication::MemberStatus status = node.get_replica()->get_status();
  const std::string set_name = make_identity(node.get_settings()).set_name;
  for (const char* state : {"primary", "follower", "recovering", "rebuilding", "candidate"}) {
    metrics
        .get_gauge("waybill_member_state", "1 for the member's current state.",
                   fmt::format(R"(replica_set="{}",state="{}")", set_name, state))
        .set_value(double(status.state() == state));
  }
  metrics.get_gauge("waybill_member_lag_seconds", "Time since a follower was known to be current.")
      .set_value(double(status.lag_ms()) / 1000);
  metrics.get_gauge("waybill_member_admitted_ratio", "Share of point requests that it admits.")
      .set_value(1 - double(status.shed_percent()) / 100);
  metrics.get_gauge("waybill_member_applied_index", "The last log entry applied.")
      .set_value(double(status.applied_index()));
  metrics.get_gauge("waybill_member_log_bytes", "Size of the retained log.")
      .set_value(double(status.log_bytes()));
}

HttpResponse make_json_response(const std::string& bson) {
  return {200, document::to_json(document::DocumentView(bson)), "application/json"};
}

HttpResponse make_config_response(const Result<std::string>& bson) {
  if (bson.ok()) return make_json_response(*bson);
  return {503, "the config service did not answer: " + bson.error().message};
}

}  // namespace

Monitor::Monitor(Runtime& runtime, Node& node, rpc::Client& client)
    : runtime_(runtime),
      node_(node),
      observer_(runtime, client, make_config_set(node.get_settings())),
      placement_(runtime, client, observer_),
      history_(runtime),
      server_(runtime, [this](const HttpRequest& request) { return handle_request(request); }),
      tasks_(runtime) {}

Status Monitor::start() {
  const Settings& settings = node_.get_settings();
  if (settings.metrics_address.empty()) return {};
  const std::string labels = fmt::format(R"(node="{}",role="{}",replica_set="{}",version="{}")",
                                         settings.name, get_role_name(settings.role),
                                         make_identity(settings).set_name, get_product_version());
  // A spare has had another role.
  runtime_.get_metrics().remove_family("waybill_node_info");
  runtime_.get_metrics().get_gauge("waybill_node_info", "Always 1.", labels).set_value(1);
  if (settings.role == Role::router) tasks_.spawn(history_.run_sampling());
  return server_.listen(settings.metrics_address);
}

Task<HttpResponse> Monitor::handle_request(const HttpRequest& request) {
  if (request.path == "/health") co_return HttpResponse{200, "ok\n"};
  if (request.path == "/ready") {
    if (node_.is_ready()) co_return HttpResponse{200, "ready\n"};
    co_return HttpResponse{503, "not ready\n"};
  }
  if (auto refusal = check_token(request, node_.get_settings().monitoring_token))
    co_return *refusal;
  if (request.path == "/metrics") {
    update_gauges(runtime_.get_metrics(), node_);
    co_return HttpResponse{200, runtime_.get_metrics().render_text(), "text/plain; version=0.0.4"};
  }
  if (request.path == "/status.json") {
    const std::string status = co_await observer_.describe_members();
    co_return make_json_response(status);
  }
  if (request.path == "/history.json") co_return make_json_response(history_.describe_history());
  if (request.path == "/routers.json")
    co_return make_config_response(co_await observer_.describe_routers());
  if (request.path == "/placement.json") {
    std::uint64_t incarnation = 0;
    if (!request.query.empty() && !absl::SimpleAtoi(request.query, &incarnation)) {
      co_return HttpResponse{400, "the query must be empty or an incarnation number\n"};
    }
    co_return make_config_response(
        co_await placement_.describe_placement(IncarnationId{incarnation}));
  }
  co_return find_page_file(request.path).value_or(HttpResponse{404, "not found\n"});
}

}  // namespace waybill::node
