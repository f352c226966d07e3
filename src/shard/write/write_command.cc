#include "shard/write/write_command.h"

#include "shard/sessions/mark_inheritance.h"

namespace waybill::shard {

WriteCommand::WriteCommand(WriteContext& context, const messages::RequestHeader& header,
                           const messages::WriteIdentity& identity, std::string_view let_variables)
    : context_(context),
      header_(header),
      identity_(identity),
      query_context_(messages::make_query_context(context.runtime, let_variables)),
      write_batch_(context) {}

MonotonicTime WriteCommand::get_search_end_time() const {
  // The refusal must reach the router before the deadline.
  constexpr Duration max_margin = 100ms;
  const MonotonicTime deadline = get_deadline();
  if (!header_.has_max_time() || deadline == no_deadline) return no_deadline;
  return deadline - std::min(max_margin, (deadline - context_.runtime.get_monotonic_time()) / 10);
}

Result<bool> WriteCommand::run_session_step(const Collection& collection, Step step) {
  RETURN_IF_ERROR(write_batch_.check_primary());
  ASSIGN_OR_RETURN(WriteSession session,
                   WriteSession::open(write_batch_, collection, identity_, inherited_mark_));
  if (lacks_inherited_marks(collection) && !session.has_stored_mark() && !has_read_inherited_mark_)
    return false;
  Status status = step(collection, session);
  session.stage_mark();
  write_batch_.append_staged(context_.ownership_check.select_write_urgency());
  RETURN_IF_ERROR(std::move(status));
  return true;
}

// A retry would begin again, so a request that needs longer than its timeout could never complete.
void WriteCommand::record_progress() {
  if (!header_.allows_extension()) return;
  const Duration remaining = get_deadline() - context_.runtime.get_scheduler().get_recent_time();
  if (!timeout_) timeout_ = remaining;
  // Most requests end before the first extension.
  if (remaining <= Duration() || remaining >= *timeout_ - *timeout_ / 4) return;
  WAYBILL_PROBE(context_.runtime, "shard_write_deadline_extended");
  context_.server.extend_request_deadline(*timeout_);
}

std::uint64_t WriteCommand::select_shard_version(const KeyAccess& access) const {
  if (!allows_moves_ || !key_version_) return header_.shard_version();
  const Collection* collection =
      context_.catalog.find_latest_collection(IncarnationId{header_.incarnation()});
  const bool is_adopted =
      collection != nullptr && collection->record.shard_version() > header_.shard_version() &&
      collection->schema->key_version == *key_version_ && is_owned(collection->owned, access);
  return is_adopted ? collection->record.shard_version() : header_.shard_version();
}

Task<Status> WriteCommand::run_step(const KeyAccess& access, Step step, bool is_repeating) {
  while (true) {
    if (!is_repeating) record_progress();
    co_await yield_if_needed(context_.runtime);
    CO_RETURN_IF_ERROR(write_batch_.check_primary());
    // A preemption alone can make one small write bulk work, which must not wait for a write-back.
    const bool is_small = access.keys.size() == 1 && !write_batch_.has_appended() &&
                          write_batch_.get_preparation() == nullptr;
    if (is_small ? !context_.replica.has_capacity() : write_batch_.lacks_capacity())
      CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_capacity());
    const std::uint64_t shard_version = select_shard_version(access);
    std::optional<messages::RequestHeader> adopted_header;
    if (shard_version != header_.shard_version())
      adopted_header.emplace(header_).set_shard_version(shard_version);
    Result<const Collection*> admitted = co_await context_.ownership_check.admit_request(
        adopted_header ? *adopted_header : header_, access,
        context_.ownership_check.get_deadline(header_));
    // The version can rise while the step waits behind a fence.
    if (!admitted.ok() && admitted.error().code == ErrorCode::stale_routing &&
        select_shard_version(access) > shard_version) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Collection* collection, std::move(admitted));
    key_version_ = collection->schema->key_version;
    Result<bool> has_run = run_session_step(*collection, step);
    if (has_run.ok() && !*has_run) {
      CO_ASSIGN_OR_RETURN(inherited_mark_,
                          co_await context_.mark_inheritance.read_mark(
                              collection->schema, identity_.session(), get_deadline()));
      has_read_inherited_mark_ = true;
      continue;
    }
    if (!write_batch_.has_missing()) {
      write_batch_.release_loaded();
      co_return has_run.ok() ? Status() : Status(std::move(has_run).error());
    }
    // One disk job loads all keys that the step is likely to read.
    if (write_batch_.has_missing_key()) {
      write_batch_.request_key(
          make_high_water_mark_key(collection->schema->incarnation, identity_.session()));
      for (const std::string_view key : access.keys) {
        std::string document_key = collection->schema->make_document_key(key);
        if (!context_.store.is_large(document_key))
          write_batch_.request_key(std::move(document_key));
      }
    }
    CO_RETURN_IF_ERROR(co_await write_batch_.load_missing());
  }
}

}  // namespace waybill::shard
