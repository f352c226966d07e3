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

Result<bool> WriteCommand::run_session_step(const Collection& collection, StepFunction step) {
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

const messages::RequestHeader& WriteCommand::select_header(
    const KeyAccess& access, std::optional<messages::RequestHeader>& adopted) const {
  const std::uint64_t shard_version = select_shard_version(access);
  if (shard_version == header_.shard_version()) return header_;
  adopted.emplace(header_).set_shard_version(shard_version);
  return *adopted;
}

bool WriteCommand::lacks_capacity(const KeyAccess& access) const {
  // A preemption alone can make one small write bulk work, which must not wait for a write-back.
  const bool is_small = access.keys.size() == 1 && !write_batch_.has_appended() &&
                        write_batch_.get_preparation() == nullptr;
  return is_small ? !context_.replica.has_capacity() : write_batch_.lacks_capacity();
}

void WriteCommand::request_keys(const Schema& schema, const KeyAccess& access) {
  write_batch_.request_key(make_high_water_mark_key(schema.incarnation, identity_.session()));
  for (const std::string_view key : access.keys) {
    std::string document_key = schema.make_document_key(key);
    if (!context_.store.is_large(document_key)) write_batch_.request_key(std::move(document_key));
  }
}

// What has been awaited is not checked again, so a step cannot starve.
Result<WriteCommand::Blocker> WriteCommand::try_step(const KeyAccess& access, StepFunction step,
                                                     bool is_repeating, Blocker awaited) {
  Runtime& runtime = context_.runtime;
  if (awaited == Blocker::none) {
    if (!is_repeating) record_progress();
    if (should_yield(runtime) || runtime.should_force_slow_path()) return Blocker::quantum;
  }
  if (awaited < Blocker::capacity) {
    RETURN_IF_ERROR(write_batch_.check_primary());
    if (!is_read_only_ && lacks_capacity(access)) return Blocker::capacity;
  }
  std::optional<messages::RequestHeader> adopted_header;
  const Collection* collection =
      context_.ownership_check.try_admit_request(select_header(access, adopted_header), access,
                                                 /*has_waited=*/awaited == Blocker::admission);
  if (collection == nullptr) return Blocker::admission;
  key_version_ = collection->schema->key_version;
  Result<bool> has_run = run_session_step(*collection, step);
  if (has_run.ok() && !*has_run) return Blocker::inherited_mark;
  if (write_batch_.has_missing()) {
    // One disk job loads all keys that the step is likely to read.
    if (write_batch_.has_missing_key()) request_keys(*collection->schema, access);
    return Blocker::data;
  }
  write_batch_.release_loaded();
  RETURN_IF_ERROR(std::move(has_run));
  return Blocker::none;
}

Task<Result<bool>> WriteCommand::wait_for_admission(const KeyAccess& access) {
  OwnershipCheck& check = context_.ownership_check;
  std::optional<messages::RequestHeader> adopted_header;
  const messages::RequestHeader& header = select_header(access, adopted_header);
  Result<const Collection*> admitted =
      co_await check.wait_for_admission(header, access, check.get_deadline(header_));
  if (admitted.ok()) co_return true;
  // The version can rise while the step waits behind a fence.
  if (admitted.error().code == ErrorCode::stale_routing &&
      select_shard_version(access) > header.shard_version()) {
    co_return false;
  }
  co_return std::move(admitted).error();
}

Task<Status> WriteCommand::repeat_step(const KeyAccess& access, StepFunction step,
                                       bool is_repeating, Blocker blocker) {
  while (blocker != Blocker::none) {
    // With Blocker::none, try_step starts from its beginning.
    Blocker awaited = Blocker::none;
    if (blocker == Blocker::quantum) {
      co_await TurnAwaiter<&Scheduler::wake_last>(context_.runtime.get_scheduler());
      awaited = blocker;
    } else if (blocker == Blocker::capacity) {
      CO_RETURN_IF_ERROR(co_await write_batch_.wait_for_capacity());
      awaited = blocker;
    } else if (blocker == Blocker::admission) {
      CO_ASSIGN_OR_RETURN(const bool is_admitted, co_await wait_for_admission(access));
      if (is_admitted) awaited = blocker;
    } else if (blocker == Blocker::inherited_mark) {
      const IncarnationId incarnation{header_.incarnation()};
      CO_ASSIGN_OR_RETURN(inherited_mark_,
                          co_await context_.mark_inheritance.read_mark(
                              context_.catalog.find_latest_collection(incarnation)->schema,
                              identity_.session(), get_deadline()));
      has_read_inherited_mark_ = true;
    } else {
      if (std::exchange(is_refusable_, false) && !write_batch_.has_appended() &&
          !context_.store.admit_miss()) {
        co_return context_.server.shed_request();
      }
      CO_RETURN_IF_ERROR(co_await write_batch_.load_missing());
    }
    CO_ASSIGN_OR_RETURN(blocker, try_step(access, step, is_repeating, awaited));
  }
  co_return Status();
}

Step<Status> WriteCommand::run_step(const KeyAccess& access, StepFunction step, bool is_repeating) {
  ASSIGN_OR_RETURN(const Blocker blocker, try_step(access, step, is_repeating, Blocker::none));
  if (blocker == Blocker::none) return Status();
  return repeat_step(access, step, is_repeating, blocker);
}

Task<Status> WriteCommand::read_records(const KeyAccess& access, StepFunction step) {
  is_read_only_ = true;
  is_refusable_ = false;
  write_batch_.release_loaded();
  CO_RETURN_IF_ERROR(co_await run_step(access, step));
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  co_return co_await context_.replica.confirm_primary(term, get_deadline());
}

}  // namespace waybill::shard
