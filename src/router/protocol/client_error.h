#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/builder.h"

namespace waybill::router {

inline constexpr std::string_view retryable_write_label = "RetryableWriteError";

// True for the codes after which drivers retry a read.
bool is_retryable_code(ErrorCode code);
// Whether a driver should resume a change stream after a getMore has failed with `code`.
bool is_resumable_code(ErrorCode code);

// Replaces an internal code with one that drivers retry without marking the router as failed.
Error translate_error(Error error);

// Returns the errorLabels of a translated error. `has_transaction_number` is true for a write that
// the driver can repeat safely.
std::vector<std::string_view> select_error_labels(const Error& error, bool is_write,
                                                  bool has_transaction_number);

// Appends errmsg, code and codeName. Shortens a long message and removes invalid UTF-8, which some
// drivers cannot decode.
void append_error_fields(document::Builder& reply, ErrorCode code, std::string_view message);
void append_error_message(document::Builder& reply, std::string_view message);

}  // namespace waybill::router
