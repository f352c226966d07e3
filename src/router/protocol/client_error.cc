#include "router/protocol/client_error.h"

#include <algorithm>
#include <array>

#include "base/identifiers.h"
#include "document/text.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_message_bytes = 2048;
constexpr std::array retryable_codes{6,    7,     89,    91,    134,   189,  262,
                                     9001, 10107, 11600, 11602, 13435, 13436};
// They abort a transaction, and its retry can succeed. StaleChunkHistory and
// PreparedTransactionInProgress come only from the fail point.
constexpr std::array transient_codes{ErrorCode::lock_timeout,
                                     ErrorCode::write_conflict,
                                     ErrorCode::snapshot_too_old,
                                     ErrorCode::snapshot_unavailable,
                                     ErrorCode::no_such_transaction,
                                     ErrorCode{250},
                                     ErrorCode{267}};
// Besides the retryable ones: FailedToSatisfyReadPreference, StaleEpoch and RetryChangeStream.
constexpr std::array resumable_codes{133, 150, 234};

using Kind = FailedCommand::Kind;

}  // namespace

bool is_retryable_code(ErrorCode code) {
  return std::ranges::binary_search(retryable_codes, to_underlying(code));
}

Error translate_error(Error error, const FailedCommand& command) {
  if (command.kind == Kind::statement) {
    // None of the transaction's writes will ever take effect.
    error.outcome_unknown = false;
    // After a transient error, a driver would repeat the transaction with the same maxTimeMS.
    if (error.code == ErrorCode::timeout && command.has_exceeded_max_time)
      return make_error(ErrorCode::max_time_ms_expired, "maxTimeMS has passed: {}", error.message);
  }
  // After 262, a driver's only retry could reach this router before its monitor's hello fails.
  if (command.is_router_isolated && is_internal_code(error.code))
    error.code = ErrorCode::shutdown_in_progress;
  // As the code of a whole command, 14031 promises that nothing was applied.
  const bool is_partly_refused =
      error.code == ErrorCode::out_of_disk_space && error.outcome_unknown;
  if (!is_internal_code(error.code) && !is_partly_refused) return error;
  error.message = error.to_string();
  if (error.code == ErrorCode::corruption && !error.detail.empty()) {
    error.code = ErrorCode::operation_failed;
    return error;
  }
  // Drivers repeat any command after an overload refusal, so it must not follow a possible write.
  error.code = error.code == ErrorCode::overloaded && !error.outcome_unknown
                   ? ErrorCode::ingress_request_rate_limit_exceeded
                   : ErrorCode::exceeded_time_limit;
  return error;
}

std::vector<std::string_view> select_error_labels(const Error& error, Kind kind) {
  const bool is_overload = error.code == ErrorCode::ingress_request_rate_limit_exceeded;
  const bool is_temporary = is_overload || is_retryable_code(error.code);
  const bool is_transient = std::ranges::count(transient_codes, error.code) > 0;
  const bool is_write = kind == Kind::write || kind == Kind::retryable_write;
  const bool ends_transaction = kind == Kind::commit || kind == Kind::abort;
  const bool is_get_more = kind == Kind::unstarted_get_more || kind == Kind::started_get_more;
  // A driver would repeat a statement alone, and might start the transaction again with it.
  const bool is_repeatable = kind != Kind::statement && kind != Kind::started_get_more;

  std::vector<std::string_view> labels;
  const auto add_label = [&](std::string_view label, bool is_true) {
    if (is_true) labels.push_back(label);
  };
  add_label("SystemOverloadedError", is_overload && kind != Kind::started_get_more);
  add_label("RetryableError", is_overload && is_repeatable);
  add_label("TransientTransactionError", kind == Kind::statement
                                             ? is_transient || is_temporary
                                             : ends_transaction && is_transient);
  // The handshake of a connection that a driver opened for a write fails that write.
  add_label(retryable_write_label,
            kind == Kind::handshake || kind == Kind::other
                ? error.code == ErrorCode::shutdown_in_progress
                : is_temporary && (kind == Kind::retryable_write || ends_transaction));
  // Drivers then report the error of an earlier attempt, whose outcome may be unknown.
  add_label("NoWritesPerformed", is_write ? !error.outcome_unknown : is_overload && is_repeatable);
  // An earlier call of the driver may have committed the transaction.
  add_label("UnknownTransactionCommitResult",
            is_temporary && (kind == Kind::commit || kind == Kind::handshake));
  add_label("ResumableChangeStreamError",
            is_get_more && (is_temporary ||
                            std::ranges::count(resumable_codes, to_underlying(error.code)) > 0));
  add_label("NonResumableChangeStreamError",
            error.code == ErrorCode::change_stream_fatal_error ||
                error.code == ErrorCode::change_stream_history_lost);
  return labels;
}

void append_error_message(document::Builder& reply, std::string_view message) {
  reply.append_string("errmsg", document::sanitize_text(message, max_message_bytes));
}

void append_error_fields(document::Builder& reply, ErrorCode code, std::string_view message) {
  append_error_message(reply, message);
  reply.append_int32("code", to_underlying(code)).append_string("codeName", get_code_name(code));
}

}  // namespace waybill::router
