#include "simulation/history_gap_check.h"

#include <fmt/printf.h>

#include "backup/archive/archive_files.h"
#include "document/json.h"
#include "router/changes/resume_token.h"

namespace waybill::simulation {
namespace {

document::DocumentView get_batch_token(const CommandResult& result) {
  return result.get_reply().get_path("cursor.postBatchResumeToken").as_document();
}

}  // namespace

HistoryGapCheck::HistoryGapCheck(Cluster& cluster, Recorder& recorder)
    : cluster_(cluster),
      recorder_(recorder),
      session_(cluster, recorder.allocate_session_id(), {.attempt_timeout = 2s}) {}

Task<CommandResult> HistoryGapCheck::open_stream(std::string options) {
  const std::string command = fmt::sprintf(
      "{'aggregate': 1, 'cursor': {}, 'pipeline': [{'$changeStream': "
      "{'allChangesForCluster': true%s}}]}",
      options);
  co_return co_await session_.run_command("admin", command, CommandKind::primary_read);
}

Task<Status> HistoryGapCheck::record_position() {
  // A log of a single block holds no entry before the one that closes a stream's start.
  if (cluster_.get_settings().replication.log_window_bytes <= direct_io_alignment)
    co_return Status();
  const CommandResult result = co_await open_stream("");
  if (!result.is_ok) {
    co_return make_error(ErrorCode::operation_failed, "cannot open a change stream: {}",
                         session_.get_last_failure());
  }
  token_ = document::to_json(get_batch_token(result));
  co_return Status();
}

Task<> HistoryGapCheck::run_streams(HybridTime lost_time) {
  Runtime& runtime = cluster_.get_client_runtime();
  while (!token_.empty()) {
    CommandResult result = co_await open_stream(", 'resumeAfter': " + token_);
    while (result.is_ok) {
      const HybridTime time = router::ResumeToken::parse(get_batch_token(result)).value().time;
      if (time >= lost_time) {
        recorder_.add_violation(
            "history_gap", fmt::format("a stream has reached {}, past a migration that was lost",
                                       backup::format_time(time)));
        co_return;
      }
      const std::string command = fmt::sprintf(
          "{'getMore': {'$numberLong': '%d'}, 'collection': '$cmd.aggregate', 'maxTimeMS': 100}",
          result.get_integer("cursor.id"));
      result = co_await session_.run_command("admin", command, CommandKind::unrepeated);
    }
    if (ErrorCode{result.error_code} == ErrorCode::change_stream_history_lost)
      WAYBILL_PROBE(runtime, "stream_refused_at_gap");
    co_await sleep_for(runtime, 300ms);
  }
}

}  // namespace waybill::simulation
