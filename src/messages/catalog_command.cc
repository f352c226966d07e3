#include "messages/catalog_command.h"

namespace waybill::messages {

bool is_progress_report(const Error& error) {
  CommandStatus status;
  return error.code == ErrorCode::timeout && status.ParseFromString(error.detail) &&
         !status.is_stalled();
}

void CommandProgress::set_start_deadline(CommandIdentity& identity, MonotonicTime deadline) const {
  if (identity.has_ticket()) {
    identity.set_start_deadline_us(issue_time_us_ + (deadline - receipt_time_) / 1us);
  }
}

bool CommandProgress::observe_error(Error& error, CommandIdentity& identity, MonotonicTime now) {
  may_have_used_ticket_ |= error.outcome_unknown;
  may_have_effect_ |= error.outcome_unknown;
  CommandStatus status;
  const bool has_next_ticket = error.code == ErrorCode::timeout &&
                               status.ParseFromString(error.detail) && status.has_next_ticket();
  may_have_effect_ |= status.is_continuation();
  error.outcome_unknown = may_have_effect_;
  if (!has_next_ticket) return false;
  if (status.is_forgotten() && may_have_used_ticket_) {
    error = {.code = ErrorCode::exceeded_time_limit,
             .message =
                 "the reply was lost, and the config service no longer has the command's "
                 "outcome; it may have been applied",
             .outcome_unknown = true};
    return false;
  }
  *identity.mutable_ticket() = status.next_ticket();
  if (status.is_continuation()) identity.set_is_continuation(true);
  identity.set_found_key(status.found_key());
  issue_time_us_ = status.issue_time_us();
  receipt_time_ = now;
  may_have_used_ticket_ = false;
  // The caller renews its deadline for progress.
  return !status.has_advanced();
}

}  // namespace waybill::messages
