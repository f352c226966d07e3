#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/builder.h"

namespace waybill::router {

inline constexpr std::string_view retryable_write_label = "RetryableWriteError";

// True for the codes after which drivers retry a read.
bool is_retryable_code(ErrorCode code);

// What an error's code and labels depend on, besides the error. See journal/error_outcomes.md.
struct FailedCommand {
  enum class Kind : std::uint8_t {
    // Neither a write of documents nor part of a transaction.
    other,
    // A driver reports its failure as that of the command for which it opened the connection.
    handshake,
    write,
    // Has a txnNumber, so a driver can repeat it safely.
    retryable_write,
    // Its cursor is unchanged.
    unstarted_get_more,
    started_get_more,
    // Of a transaction, which its failure has aborted.
    statement,
    commit,
    abort,
  };

  Kind kind = Kind::other;
  // The request has maxTimeMS, and that time has passed.
  bool has_exceeded_max_time = false;
  // The router reaches no shard.
  bool is_router_isolated = false;
};

// Returns the error that the client gets. An internal code becomes one that drivers know.
Error translate_error(Error error, const FailedCommand& command);

// Returns the errorLabels of a translated error.
std::vector<std::string_view> select_error_labels(const Error& error, FailedCommand::Kind kind);

// Appends errmsg, code and codeName. Shortens a long message and removes invalid UTF-8, which some
// drivers cannot decode.
void append_error_fields(document::Builder& reply, ErrorCode code, std::string_view message);
void append_error_message(document::Builder& reply, std::string_view message);

}  // namespace waybill::router
