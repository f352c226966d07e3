#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "document/bson.h"
#include "messages/shard.pb.h"

namespace waybill::messages {

inline WriteError encode_write_error(Error error) {
  // A message can quote a long name, and each statement of a batch can have one.
  constexpr std::size_t max_message_bytes = 4096;
  if (error.message.size() > max_message_bytes)
    error.message = error.message.substr(0, max_message_bytes);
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

// Bounds the total size of the errors of one command or request: the later ones keep only their
// codes.
class ErrorSizeLimit {
 public:
  // Call it once for each result, in the order of the statements.
  void limit_error(StatementResult& result) {
    if (!result.has_error()) return;
    if (byte_count_ < max_detailed_bytes) {
      byte_count_ += result.error().ByteSizeLong();
    } else {
      // Unlike clearing the fields, this frees them.
      *result.mutable_error() = encode_write_error({static_cast<ErrorCode>(result.error().code())});
    }
  }

 private:
  static constexpr std::size_t max_detailed_bytes = mebibyte;

  std::size_t byte_count_ = 0;
};

}  // namespace waybill::messages
