#pragma once

#include <utility>

#include "base/identifiers.h"
#include "base/result.h"
#include "messages/shard.pb.h"

namespace waybill::messages {

inline WriteError encode_write_error(Error error) {
  WriteError message;
  message.set_code(to_underlying(error.code));
  message.set_message(std::move(error.message));
  message.set_details(std::move(error.detail));
  return message;
}

// Returns the result of a statement that failed without being applied.
inline StatementResult make_failed_result(Error error) {
  StatementResult result;
  *result.mutable_error() = encode_write_error(std::move(error));
  return result;
}

}  // namespace waybill::messages
