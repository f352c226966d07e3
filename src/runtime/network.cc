#include "runtime/network.h"

#include <charconv>

namespace waybill {

Stream::~Stream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void Stream::resume_reading() {
  if (std::exchange(is_paused_, false)) request_delivery();
}

bool Stream::deliver_data(std::string_view data) {
  if (is_paused_) {
    input_.append(data);
    return true;
  }
  // The local buffer keeps `data` valid even if the handler destroys the stream.
  std::string buffer = std::move(input_);
  input_.clear();
  const bool is_buffered = !buffer.empty();
  if (is_buffered) data = buffer.append(data);
  if (data.empty()) return true;

  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  const std::size_t consumed_bytes = handler_->handle_data(data);
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;

  if (is_buffered && consumed_bytes == 0) {
    input_ = std::move(buffer);
  } else {
    input_.assign(data.substr(consumed_bytes));
  }
  return true;
}

Result<HostAndPort> parse_address(std::string_view address) {
  const std::size_t separator = address.rfind(':');
  if (separator != std::string_view::npos && separator > 0) {
    std::string_view host = address.substr(0, separator);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    const char* end = address.data() + address.size();
    std::uint16_t port = 0;
    const auto parsed = std::from_chars(address.data() + separator + 1, end, port);
    if (parsed.ec == std::errc{} && parsed.ptr == end) return HostAndPort{std::string(host), port};
  }
  return make_error(ErrorCode::bad_value,
                    "address \"{}\" is not host:port with a port from 0 to 65535", address);
}

}  // namespace waybill
