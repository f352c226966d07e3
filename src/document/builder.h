#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "document/bson.h"

namespace waybill::document {

// Writes one document, including its nested documents and arrays, into a single buffer. Inside an
// array the `name` arguments are ignored (pass "") and the elements are numbered automatically.
// Names must not contain a zero byte.
//
//   Builder builder;
//   builder.append_int32("n", 1).begin_array("ids").append_string("", "a").end_nested();
//   std::string document = builder.finish();
class Builder {
 public:
  Builder() : Builder(std::string()) {}
  // Writes the document after the bytes already in `buffer`, such as a message header, and reuses
  // its capacity. `type` is BsonType::document or BsonType::array.
  explicit Builder(std::string buffer, BsonType type = BsonType::document);
  static Builder make_array() { return Builder(std::string(), BsonType::array); }

  // A missing value appends nothing.
  Builder& append_value(std::string_view name, ValueView value);
  Builder& append_field(const Field& field) { return append_value(field.name, field.value); }
  // Copies every field of `document`.
  Builder& append_fields(DocumentView document);
  // Copies the elements of `array` into the open array, in one piece if their names are right.
  Builder& append_elements(DocumentView array);
  // Copies encoded elements unchanged. Not for arrays.
  Builder& append_element_bytes(std::string_view elements) {
    append_bytes(elements);
    return *this;
  }

  Builder& append_null(std::string_view name) { return append_value(name, null_value); }
  Builder& append_boolean(std::string_view name, bool value) {
    return append_fixed(name, BsonType::boolean, value);
  }
  Builder& append_int32(std::string_view name, std::int32_t value) {
    return append_fixed(name, BsonType::int32, value);
  }
  Builder& append_int64(std::string_view name, std::int64_t value) {
    return append_fixed(name, BsonType::int64, value);
  }
  // Appends an int32 if `value` fits in one, otherwise an int64.
  Builder& append_integer(std::string_view name, std::int64_t value);
  Builder& append_double(std::string_view name, double value) {
    return append_fixed(name, BsonType::float64, value);
  }
  Builder& append_date(std::string_view name, std::int64_t unix_ms) {
    return append_fixed(name, BsonType::date, unix_ms);
  }
  Builder& append_timestamp(std::string_view name, std::uint64_t bits) {
    return append_fixed(name, BsonType::timestamp, bits);
  }
  Builder& append_object_id(std::string_view name, const ObjectId& id) {
    return append_fixed(name, BsonType::object_id, id);
  }
  Builder& append_string(std::string_view name, std::string_view text);
  Builder& append_binary(std::string_view name, std::string_view bytes, std::uint8_t subtype = 0);
  Builder& append_document(std::string_view name, DocumentView document) {
    return append_value(name, document.as_value());
  }
  Builder& append_array(std::string_view name, DocumentView array) {
    return append_value(name, array.as_array_value());
  }

  // Later calls write into the nested document or array, until end_nested.
  Builder& begin_document(std::string_view name) { return begin_nested(name, BsonType::document); }
  Builder& begin_array(std::string_view name) { return begin_nested(name, BsonType::array); }
  Builder& begin_nested(std::string_view name, BsonType type);
  Builder& end_nested();

  // Returns the number of bytes in the buffer, including those that preceded the document.
  std::size_t size() const { return size_; }
  // Returns the address of the next byte, unless the buffer grows. For prefetching.
  const char* get_end() const { return buffer_.data() + size_; }
  std::size_t get_spare_bytes() const { return buffer_.capacity() - size_; }
  void reserve(std::size_t byte_count) {
    if (byte_count > buffer_.capacity()) buffer_.reserve(byte_count);
  }
  // Terminates the document and returns the buffer. Requires that no nested value is open.
  std::string finish();

 private:
  struct OpenContainer {
    std::size_t length_offset;
    std::uint32_t next_index;
    bool is_array;
  };

  template <typename T>
  Builder& append_fixed(std::string_view name, BsonType type, const T& value) {
    return append_value(name, ValueView(type, {reinterpret_cast<const char*>(&value), sizeof(T)}));
  }
  // Appends the type and the name, and returns `payload_size` writable bytes after them.
  char* append_header(std::string_view name, BsonType type, std::size_t payload_size);
  // Returns `byte_count` new writable bytes at the end of the document.
  char* extend_buffer(std::size_t byte_count) {
    if (size_ + byte_count > buffer_.size()) [[unlikely]]
      grow_buffer(byte_count);
    size_ += byte_count;
    return buffer_.data() + size_ - byte_count;
  }
  void grow_buffer(std::size_t byte_count);
  void append_bytes(std::string_view bytes) {
    if (size_ + bytes.size() > buffer_.size()) return append_beyond_buffer(bytes);
    bytes.copy(buffer_.data() + size_, bytes.size());
    size_ += bytes.size();
  }
  void append_beyond_buffer(std::string_view bytes);
  void open_container(BsonType type);

  // Only the first size_ bytes are written; the string is resized in steps.
  std::string buffer_;
  std::size_t size_;
  absl::InlinedVector<OpenContainer, 6> open_containers_;
};

}  // namespace waybill::document
