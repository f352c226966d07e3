#pragma once

#include <array>
#include <memory>
#include <optional>

#include "runtime/real/socket_stream.h"

namespace waybill {

class SocketNetwork final : public Network {
 public:
  SocketNetwork(Runtime& runtime, EventLoop& loop);

  // Applies to later connections of `channel`, which must not be Channel::plain.
  Status enable_tls(Channel channel, const TlsFiles& files);

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Channel channel,
                                           AcceptHandler handle_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address, Channel channel) override;
  Duration get_input_delay() const override { return environment_.loop.get_input_delay(); }
  const SocketEnvironment& get_environment() const { return environment_; }

 private:
  const TlsContext* find_tls_context(Channel channel) const;

  std::unique_ptr<char[]> read_buffer_;
  NameResolver resolver_;
  SocketEnvironment environment_;
  // Indexed by Channel.
  std::array<std::optional<TlsContext>, 3> tls_contexts_;
};

}  // namespace waybill
