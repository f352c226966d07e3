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

}  // namespace

bool is_retryable_code(ErrorCode code) {
  return std::ranges::binary_search(retryable_codes, to_underlying(code));
}

bool is_resumable_code(ErrorCode code) {
  // FailedToSatisfyReadPreference, StaleEpoch and RetryChangeStream.
  constexpr std::array other_codes{133, 150, 234};
  return is_retryable_code(code) || code == ErrorCode::ingress_request_rate_limit_exceeded ||
         std::ranges::count(other_codes, to_underlying(code)) > 0;
}

Error translate_error(Error error) {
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

std::vector<std::string_view> select_error_labels(const Error& error, bool is_write,
                                                  bool has_transaction_number) {
  std::vector<std::string_view> labels;
  const bool is_overload = error.code == ErrorCode::ingress_request_rate_limit_exceeded;
  if (is_overload) labels = {"SystemOverloadedError", "RetryableError"};
  // The handshake of a connection that a driver opened for a write fails that write.
  if (!is_write && error.code == ErrorCode::shutdown_in_progress) return {retryable_write_label};
  if (!is_write) return labels;
  if (has_transaction_number && (is_overload || is_retryable_code(error.code))) {
    labels.push_back(retryable_write_label);
  }
  if (!error.outcome_unknown) labels.emplace_back("NoWritesPerformed");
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
