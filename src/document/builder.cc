#include "document/builder.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/check.h"
#include "document/path.h"

namespace waybill::document {
namespace {

// Spare bytes are zeroed, so there are few. std::string grows its capacity geometrically.
constexpr std::size_t spare_bytes = 120;

}  // namespace

Builder::Builder(std::string buffer, BsonType type)
    : buffer_(std::move(buffer)), size_(buffer_.size()) {
  extend_buffer(4);
  open_container(type);
}

void Builder::grow_buffer(std::size_t byte_count) {
  const std::size_t required_bytes = size_ + byte_count;
  const bool fits = required_bytes <= buffer_.capacity();
  buffer_.resize(fits ? std::min(required_bytes + 2 * spare_bytes, buffer_.capacity())
                      : required_bytes + spare_bytes);
}

// Unlike grow_buffer and a copy, this writes each byte once.
void Builder::append_beyond_buffer(std::string_view bytes) {
  buffer_.resize(size_);
  size_ += bytes.size();
  if (size_ > buffer_.capacity()) buffer_.reserve(size_ + spare_bytes);
  buffer_.append(bytes);
}

Builder& Builder::append_elements(DocumentView array) {
  std::uint32_t& next_index = open_containers_.back().next_index;
  const char* const begin = array.get_element_bytes().data();
  const char* end = begin;
  auto element = array.begin();
  for (; element != array.end() && parse_array_index(element->name) == next_index; ++element) {
    ++next_index;
    end = element->get_bytes().data() + element->get_bytes().size();
  }
  append_bytes({begin, end});
  for (; element != array.end(); ++element) append_field(*element);
  return *this;
}

void Builder::open_container(BsonType type) {
  open_containers_.push_back({size_ - 4, 0, type == BsonType::array});
}

char* Builder::append_header(std::string_view name, BsonType type, std::size_t payload_size) {
  std::array<char, 10> digits;
  if (OpenContainer& container = open_containers_.back(); container.is_array) {
    name = {digits.data(), std::to_chars(digits.begin(), digits.end(), container.next_index++).ptr};
  }
  char* element = extend_buffer(name.size() + 2 + payload_size);
  element[0] = static_cast<char>(type);
  name.copy(element + 1, name.size());
  element[name.size() + 1] = '\0';
  return element + name.size() + 2;
}

Builder& Builder::append_value(std::string_view name, ValueView value) {
  if (value.is_missing()) return *this;
  append_header(name, value.type(), 0);
  append_bytes(value.payload());
  return *this;
}

Builder& Builder::append_fields(DocumentView document) {
  if (!open_containers_.back().is_array) return append_element_bytes(document.get_element_bytes());
  for (const Field& field : document) append_field(field);
  return *this;
}

Builder& Builder::append_integer(std::string_view name, std::int64_t value) {
  return std::in_range<std::int32_t>(value) ? append_int32(name, static_cast<std::int32_t>(value))
                                            : append_int64(name, value);
}

Builder& Builder::append_string(std::string_view name, std::string_view text) {
  char* payload = append_header(name, BsonType::string, text.size() + 5);
  store_little_endian(payload, static_cast<std::uint32_t>(text.size() + 1));
  text.copy(payload + 4, text.size());
  payload[text.size() + 4] = '\0';
  return *this;
}

Builder& Builder::append_binary(std::string_view name, std::string_view bytes,
                                std::uint8_t subtype) {
  char* payload = append_header(name, BsonType::binary, bytes.size() + 5);
  store_little_endian(payload, static_cast<std::uint32_t>(bytes.size()));
  payload[4] = static_cast<char>(subtype);
  bytes.copy(payload + 5, bytes.size());
  return *this;
}

Builder& Builder::begin_nested(std::string_view name, BsonType type) {
  append_header(name, type, 4);
  open_container(type);
  return *this;
}

Builder& Builder::end_nested() {
  *extend_buffer(1) = '\0';
  const std::size_t length_offset = open_containers_.back().length_offset;
  store_little_endian(buffer_.data() + length_offset,
                      static_cast<std::uint32_t>(size_ - length_offset));
  open_containers_.pop_back();
  return *this;
}

std::string Builder::finish() {
  CHECK(open_containers_.size() == 1, "open container count={}", open_containers_.size());
  end_nested();
  buffer_.resize(size_);
  return std::move(buffer_);
}

}  // namespace waybill::document
