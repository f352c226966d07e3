#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/condition.h"
#include "runtime/network.h"
#include "wire/message.h"

namespace waybill::wire {

// One connection to a MongoDB-protocol server, with one command in flight, as drivers use it.
// It connects on first use and again after a failure, and sends no handshake of its own.
class Client final : StreamHandler {
 public:
  Client(Runtime& runtime, std::string address, Channel channel = Channel::client);

  // Sends `body`, a BSON command document that includes $db, as an OP_MSG, with `sequence` if its
  // identifier is not empty. Both are copied when the task starts.
  //
  // Returns the reply's body without looking at its "ok" field; the view is valid until the next
  // call. Fails with the connection's error or with ErrorCode::timeout, and closes the connection.
  // The error has outcome_unknown set unless the connection was never established.
  // Destroying the task abandons the command; the next call then reconnects.
  Task<Result<std::string_view>> run_command(std::string_view body, MonotonicTime deadline,
                                             DocumentSequence sequence = {});

  // False if the next command opens a new connection, which has to authenticate again.
  bool is_open() const { return stream_ != nullptr && !is_awaiting_reply_; }
  void close() { stream_.reset(); }
  const std::string& get_address() const { return address_; }

 private:
  std::size_t handle_data(std::string_view data) override;
  void handle_close(const Error& error) override;
  Result<std::size_t> consume_reply(std::string_view data);

  Runtime& runtime_;
  std::string address_;
  Channel channel_;
  std::unique_ptr<Stream> stream_;
  Condition finished_;
  std::int32_t request_id_ = 0;
  bool is_awaiting_reply_ = false;
  std::string reply_;
  std::optional<Error> failure_;
};

}  // namespace waybill::wire
