#include "simulation/session.h"

#include "checker/promises.h"
#include "document/builder.h"
#include "document/json.h"
#include "wire/reply.h"

namespace waybill::simulation {
namespace {

using document::DocumentView;

std::string describe_reply(const Result<std::string_view>& reply) {
  return reply.ok() ? document::to_json(DocumentView(*reply)) : reply.error().to_string();
}

bool is_get_more(DocumentView command) { return command.get_first_field().name == "getMore"; }

}  // namespace

std::int64_t CommandResult::get_integer(std::string_view path) const {
  return wire::find_integer(get_reply(), path).value_or(0);
}

Session::Session(Cluster& cluster, std::int64_t id, RetryPolicy policy)
    : runtime_(cluster.get_client_runtime()),
      id_(id),
      policy_(policy),
      random_(cluster.get_world().get_random().fork()),
      retries_released_(runtime_) {
  for (std::string& address : cluster.get_router_addresses()) {
    routers_.emplace_back(runtime_, std::move(address));
  }
}

Task<CommandResult> Session::run_command(std::string database, std::string json, CommandKind kind) {
  std::ranges::replace(json, '\'', '"');
  const std::string command = document::parse_json(json).value();
  const std::string body = add_session_fields(database, DocumentView(command), kind);
  CommandResult result;
  for (int attempt = 1;; ++attempt) {
    wire::Client& router = routers_[router_index_];
    WAYBILL_LOG(runtime_, debug, "command_sent", "session={} router={} attempt={} {}", id_,
                router.get_address(), attempt, document::to_json(DocumentView(body)));
    const Result<std::string_view> reply =
        co_await router.run_command(body, runtime_.get_deadline_after(policy_.attempt_timeout));
    WAYBILL_LOG(runtime_, debug, "command_answered", "session={} {}", id_, describe_reply(reply));
    const bool is_retryable = record_attempt(reply, kind, result);
    if (!is_retryable || attempt >= policy_.max_attempt_count) co_return result;
    router_index_ = (router_index_ + 1) % routers_.size();
    co_await sleep_for(runtime_, random_.draw_duration(0s, policy_.max_retry_delay));
    while (are_retries_held_) co_await retries_released_.wait();
  }
}

void Session::hold_retries(bool is_held) {
  are_retries_held_ = is_held;
  retries_released_.notify_all();
}

HybridTime Session::get_cluster_time() const {
  if (cluster_time_.empty()) return {};
  return HybridTime{wire::get_timestamp(DocumentView(cluster_time_).get("clusterTime"))};
}

std::string Session::add_session_fields(const std::string& database, DocumentView command,
                                        CommandKind kind) {
  document::Builder builder;
  builder.append_fields(command).append_string("$db", database);
  builder.begin_document("lsid")
      .append_binary("id", fmt::format("{:016}", id_), document::uuid_binary_subtype)
      .end_nested();
  if (!cluster_time_.empty()) builder.append_document("$clusterTime", DocumentView(cluster_time_));
  if (policy_.max_time > 0s && !is_get_more(command)) {
    builder.append_integer("maxTimeMS", to_milliseconds(policy_.max_time));
  }
  if (kind == CommandKind::retryable_write) {
    builder.append_int64("txnNumber", ++transaction_number_);
  } else if (kind == CommandKind::linearizable_read) {
    builder.begin_document("readConcern").append_string("level", "linearizable").end_nested();
  } else if (may_read_follower(kind)) {
    const char* mode =
        kind == CommandKind::follower_read
            ? "secondary"
            : random_.choose_value({"nearest", "secondaryPreferred", "primaryPreferred"});
    builder.begin_document("$readPreference").append_string("mode", mode).end_nested();
    if (operation_time_ != 0) {
      builder.begin_document("readConcern")
          .append_timestamp("afterClusterTime", operation_time_)
          .end_nested();
    }
  }
  return builder.finish();
}

bool Session::record_attempt(const Result<std::string_view>& reply, CommandKind kind,
                             CommandResult& result) {
  result.reply = reply.ok() ? *reply : "";
  result.is_ok = result.get_integer("ok") == 1;
  result.error_code = static_cast<std::int32_t>(result.get_integer("code"));
  observe_times(result.get_reply());
  if (!result.is_ok || !result.get_reply().get("writeErrors").is_missing()) {
    last_failure_ = describe_reply(reply);
  }
  if (result.is_ok) return false;
  result.has_unknown_attempt |=
      reply.ok() ? !wire::has_error_label(result.get_reply(), "NoWritesPerformed")
                 : reply.error().outcome_unknown;
  if (kind == CommandKind::unrepeated) return false;
  if (!reply.ok()) return true;
  return kind == CommandKind::retryable_write
             ? wire::has_error_label(result.get_reply(), "RetryableWriteError")
             : checker::is_retryable_code(result.error_code);
}

void Session::observe_times(DocumentView reply) {
  operation_time_ = std::max(operation_time_, wire::get_timestamp(reply.get("operationTime")));
  wire::advance_cluster_time(cluster_time_, reply.get("$clusterTime"));
}

}  // namespace waybill::simulation
