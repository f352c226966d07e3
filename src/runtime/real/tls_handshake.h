#pragma once

#include <functional>
#include <optional>
#include <string>

#include "runtime/real/event_loop.h"
#include "runtime/real/tls.h"
#include "runtime/runtime.h"

namespace waybill {

// See StreamHandler::refuse_plain_text.
using PlainTextHandler = std::function<std::string(std::string_view input)>;

struct TlsSocket {
  FileDescriptor socket;
  std::optional<TlsSession> session;
};

// Runs the handshake of a connected socket on the compute pool, in the class of the calling task.
// The client's side has the `server_host` to verify; the server's side has none.
Task<Result<TlsSocket>> run_tls_handshake(Runtime& runtime, EventLoop& loop, TlsContext context,
                                          FileDescriptor socket,
                                          std::optional<std::string> server_host,
                                          PlainTextHandler refuse_plain_text);

}  // namespace waybill
