#include "simulation/stream_workload.h"

#include <fmt/printf.h>

#include "backup/archive/archive_files.h"
#include "document/json.h"
#include "router/changes/resume_token.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

using checker::Action;
using document::DocumentView;

std::string format_aggregate(std::string_view options) {
  return fmt::sprintf(
      "{'aggregate': 1, 'cursor': {}, 'pipeline': [{'$changeStream': "
      "{'allChangesForCluster': true%s}}]}",
      options);
}

std::string get_batch_token(const CommandResult& result) {
  return std::string(result.get_reply().get_path("cursor.postBatchResumeToken").payload());
}

std::string_view get_position(const std::string& token) {
  return DocumentView(token).get("_data").as_string();
}

}  // namespace

StreamWorkload::StreamWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                               std::vector<std::string> collections)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      collections_(std::move(collections)),
      is_enabled_(source.draw_switch("change_stream", 0.3)),
      session_(cluster, recorder.allocate_session_id(), {.attempt_timeout = 3s}),
      log_monitor_(cluster, recorder),
      tasks_(cluster.get_client_runtime()) {}

Task<> StreamWorkload::start() {
  if (is_enabled_) token_ = co_await read_current_token();
  if (!token_.empty()) tasks_.spawn(follow_changes());
}

Task<std::string> StreamWorkload::read_current_token() {
  const CommandResult result =
      co_await session_.run_command("admin", format_aggregate(""), CommandKind::primary_read);
  co_return result.is_ok ? get_batch_token(result) : "";
}

Task<> StreamWorkload::follow_changes() {
  while (!is_history_lost_) {
    if (random_.draw_boolean(0.05)) cursor_id_ = 0;
    co_await read_batch();
    co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, 20ms));
  }
}

Task<> StreamWorkload::read_batch() {
  std::string command = fmt::sprintf(
      "{'getMore': {'$numberLong': '%d'}, 'collection': '$cmd.aggregate', 'maxTimeMS': 100, "
      "'batchSize': %d}",
      cursor_id_, random_.choose_value({1, 5, 1000, 1000}));
  // The cursor is also lost if this task is cancelled.
  if (std::exchange(cursor_id_, 0) == 0) {
    session_.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    is_resumed_without_history_ = random_.draw_boolean(0.3);
    command = format_aggregate(", 'resumeAfter': " +
                               (is_resumed_without_history_
                                    ? fmt::sprintf("{'_data': '%s'}", get_position(token_))
                                    : document::to_json(DocumentView(token_))));
  }
  const CommandResult result =
      co_await session_.run_command("admin", command, CommandKind::unrepeated);
  if (ErrorCode{result.error_code} == ErrorCode::change_stream_history_lost) {
    handle_history_error(result);
  }
  if (!result.is_ok) co_return;
  const DocumentView cursor = result.get_reply().get("cursor").as_document();
  for (const auto& [index, event] : cursor.get_first_field().value.as_document()) {
    record_event(event.as_document());
  }
  token_ = get_batch_token(result);
  cursor_id_ = cursor.get("id").as_int64();
}

void StreamWorkload::handle_history_error(const CommandResult& result) {
  const router::ResumeToken token = router::ResumeToken::parse(DocumentView(token_)).value();
  const HybridTime time = token.get_complete_time();
  is_history_lost_ = std::ranges::any_of(cluster_.get_set_names(), [&](const std::string& name) {
    return log_monitor_.has_lost_history(name, time);
  });
  if (is_history_lost_) {
    WAYBILL_PROBE(cluster_.get_client_runtime(), "stream_history_lost");
    return;
  }
  // A router cannot tell a removed shard that is cut off from one that has been stopped. The stream
  // must resume after the faults.
  const std::string_view message = result.get_reply().get("errmsg").as_string();
  const auto reports_removal = [&](const std::string& name) {
    return message.find(fmt::format("shard {} has been removed", name)) != std::string_view::npos;
  };
  if (!have_faults_ended_ && std::ranges::any_of(recorder_.get_removed_shards(), reports_removal)) {
    return;
  }
  // The whole token must then resume.
  const auto precedes_recovery = [&](const std::string& name) {
    return log_monitor_.is_within_outage(name, token.time);
  };
  if (is_resumed_without_history_ &&
      std::ranges::any_of(cluster_.get_set_names(), precedes_recovery) &&
      message.find("recovered from a lost majority") != std::string_view::npos) {
    return;
  }
  is_history_lost_ = true;
  recorder_.add_violation(
      "history_lost",
      fmt::format("code 286, although every set holds the changes after {}: {}{}",
                  backup::format_time(time), message, log_monitor_.describe_logs()));
}

void StreamWorkload::record_event(DocumentView event) {
  const document::ValueView collection = event.get_path("ns.coll");
  if (!collection.is_string() || !includes_collection(collection.as_string())) return;
  checker::StreamedChange& change = changes_.emplace_back();
  change.collection = collection.as_string();
  change.time = HybridTime{event.get("clusterTime").as_timestamp()};
  const std::string_view type = event.get("operationType").as_string();
  if (type == "drop") {
    change.action = Action::drop;
    return;
  }
  change.key = parse_key(event.get("documentKey").as_document());
  if (type == "delete") {
    change.action = Action::remove;
  } else if (type == "insert") {
    const checker::DocumentState state =
        parse_document_state(event.get("fullDocument").as_document());
    change.event = state.events.empty() ? 0 : state.events.back();
    change.event_count = state.event_count;
  } else {
    const DocumentView fields(event.get_path("updateDescription.updatedFields").payload());
    change.action = Action::append;
    change.event_count = fields.get("event_count").to_exact_int64().value_or(-1);
    change.event =
        fields.get(fmt::format("events.{}", change.event_count - 1)).to_exact_int64().value_or(-1);
  }
}

Task<> StreamWorkload::finish() {
  if (token_.empty()) co_return;
  have_faults_ended_ = true;
  Runtime& runtime = cluster_.get_client_runtime();
  const MonotonicTime deadline = runtime.get_deadline_after(recovery_timeout);
  std::string end_token;
  const auto is_complete = [&] {
    return !end_token.empty() && get_position(token_) >= get_position(end_token);
  };
  while (!is_history_lost_ && !is_complete()) {
    if (runtime.get_monotonic_time() > deadline) {
      recorder_.add_violation("change_stream", "did not catch up: " + session_.get_last_failure());
      break;
    }
    if (end_token.empty()) {
      cursor_id_ = 0;
      end_token = co_await read_current_token();
    }
    co_await read_batch();
  }
  if (is_complete()) WAYBILL_PROBE(runtime, "stream_caught_up");
  for (const checker::Violation& violation :
       checker::check_change_stream(recorder_.get_history(), changes_, is_complete())) {
    recorder_.add_violation(violation.checker, violation.description);
  }
}

}  // namespace waybill::simulation
