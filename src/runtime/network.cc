#include "runtime/network.h"

#include <charconv>
#include <cstring>
#include <ranges>

namespace waybill {
namespace {

constexpr std::size_t max_shared_output_count = 256;

}  // namespace

Stream::~Stream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void Stream::list_memory(PrefetchList& list) const {
  constexpr std::size_t small_write_bytes = 128;
  // The fields of a derived class follow.
  list.add_bytes(this, 2 * sizeof(Stream));
  list.add_bytes(output_.data(), small_write_bytes);
}

void Stream::resume_reading() {
  if (std::exchange(is_paused_, false)) request_delivery();
}

void Stream::write_shared(const SharedBytes& owner, std::string_view part) {
  if (part.size() < min_shared_bytes_ || shared_output_.size() == max_shared_output_count) {
    return write(part);
  }
  request_flush();
  shared_output_.push_back({output_.size(), part, owner});
  shared_output_bytes_ += part.size();
}

void Stream::take_buffers(Stream& other) {
  input_ = std::move(other.input_);
  reserved_input_bytes_ = other.reserved_input_bytes_;
  is_paused_ = other.is_paused_;
  shared_output_bytes_ = other.shared_output_bytes_;
  other.take_output(output_, shared_output_);
  request_flush();
  // `other` may have been about to pass its input again.
  if (!input_.empty()) request_delivery();
}

void Stream::take_output(std::string& copied, std::vector<SharedOutput>& shared) {
  for (SharedOutput& each : shared_output_) {
    each.offset += copied.size();
    shared.push_back(std::move(each));
  }
  copied.append(output_);
  output_.clear();
  shared_output_.clear();
  shared_output_bytes_ = 0;
}

Stream::OutputPieces Stream::list_pending_output(std::size_t sent_bytes) const {
  const std::string_view output = output_;
  OutputPieces pieces;
  pieces.reserve(2 * shared_output_.size() + 1);
  const auto add_piece = [&](std::string_view piece) {
    const std::size_t skipped_bytes = std::min(sent_bytes, piece.size());
    sent_bytes -= skipped_bytes;
    if (skipped_bytes < piece.size()) pieces.push_back(piece.substr(skipped_bytes));
  };
  std::size_t start = 0;
  for (const auto& [offset, bytes, owner] : shared_output_) {
    add_piece(output.substr(start, offset - start));
    add_piece(bytes);
    start = offset;
  }
  add_piece(output.substr(start));
  return pieces;
}

std::size_t Stream::discard_shared_output(std::size_t sent_bytes) {
  std::size_t buffer_bytes = 0;
  std::size_t shared_bytes = 0;
  auto unsent = shared_output_.begin();
  for (; unsent != shared_output_.end() &&
         unsent->offset + shared_bytes + unsent->bytes.size() <= sent_bytes;
       ++unsent) {
    buffer_bytes = unsent->offset;
    shared_bytes += unsent->bytes.size();
  }
  shared_output_.erase(shared_output_.begin(), unsent);
  shared_output_bytes_ -= shared_bytes;
  output_.erase(0, buffer_bytes);
  for (SharedOutput& shared : shared_output_) shared.offset -= buffer_bytes;
  return buffer_bytes + shared_bytes;
}

// Works backward, so that a backlog before the first shared string is not moved.
void Stream::copy_shared_output() {
  std::size_t end = output_.size();
  output_.resize(get_pending_bytes());
  for (const auto& [offset, bytes, owner] : shared_output_ | std::views::reverse) {
    char* position = output_.data() + offset;
    std::memmove(position + shared_output_bytes_, position, end - offset);
    shared_output_bytes_ -= bytes.size();
    bytes.copy(position + shared_output_bytes_, bytes.size());
    end = offset;
  }
  shared_output_.clear();
}

bool Stream::deliver_data(std::string_view data) {
  if (is_paused_) {
    input_.append(data, reserved_input_bytes_);
    return true;
  }
  // The local buffer keeps `data` valid even if the handler destroys the stream.
  InputBuffer buffer = std::move(input_);
  const bool is_buffered = !buffer.empty();
  if (is_buffered) {
    buffer.append(data, reserved_input_bytes_);
    data = buffer.get_bytes();
  }
  if (data.empty()) return true;

  reserved_input_bytes_ = 0;
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  const std::size_t consumed_bytes = handler_->handle_data(data);
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;

  if (consumed_bytes == data.size()) {
    reserved_input_bytes_ = 0;
  } else if (is_buffered && consumed_bytes == 0) {
    input_ = std::move(buffer);
  } else {
    input_.append(data.substr(consumed_bytes), reserved_input_bytes_);
  }
  return true;
}

bool Stream::deliver_drain() {
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  handler_->handle_drain();
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;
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
