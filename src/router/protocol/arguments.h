#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/bson.h"
#include "document/collation.h"

namespace waybill::router {

using document::BsonType;
using document::DocumentView;
using document::ValueView;

// Reads the fields of a command or of one of its statements. A getter returns its default if the
// field is absent, null or invalid; finish() reports the first invalid field, or else one that no
// getter read.
class Arguments {
 public:
  // `path` names the document in error messages, such as "update.updates".
  explicit Arguments(std::string_view path = {}) : path_(path) {}
  Arguments(std::string_view path, DocumentView fields);

  void add_field(const document::Field& field);

  // Returns a missing value if the field is absent.
  ValueView get_value(std::string_view name);
  // Returns a missing value unless the field has `type`.
  ValueView get_typed_value(std::string_view name, BsonType type);
  DocumentView get_document(std::string_view name);
  DocumentView get_array(std::string_view name);
  std::string_view get_string(std::string_view name);
  // Accepts only one of `choices`. Returns the first if the field is absent.
  std::string_view get_choice(std::string_view name,
                              std::initializer_list<std::string_view> choices);
  bool get_boolean(std::string_view name, bool default_value = false);
  // For the options for which MongoDB also accepts a number, which is true unless it is zero.
  bool get_boolean_or_number(std::string_view name, bool default_value = false);
  // Accepts any number that is not negative, and converts it as query::coerce_to_int64 does.
  std::optional<std::int64_t> get_count(std::string_view name);

  void require_fields(std::initializer_list<std::string_view> names);
  // For options that cannot change the result here.
  void ignore_fields(std::initializer_list<std::string_view> names);
  // For unsupported options: each must be absent, false or an empty document.
  void refuse_fields(std::initializer_list<std::string_view> names);
  // For unsupported boolean options: each must be absent or false.
  void refuse_booleans(std::initializer_list<std::string_view> names);
  // Reads `collation`. Without one, the collection's default applies.
  std::optional<document::Collation> get_collation();

  // For a command whose further fields are a filter.
  std::vector<document::Field> take_unread_fields();

  void record_error(Error error);
  void record_type_error(std::string_view name, ValueView value, std::string_view expected_type);
  bool has_unread_field() const;
  Status finish() const;

 private:
  struct Entry {
    document::Field field;
    bool is_read = false;
  };

  std::string_view path_;
  absl::InlinedVector<Entry, 4> entries_;
  Status status_;
};

// Returns the bytes of `document`, or none if it is empty, as messages represent optional BSON.
inline std::string_view get_optional_bytes(DocumentView document) {
  return document.empty() ? std::string_view() : document.bytes();
}

// Returns the error for a MongoDB feature that Waybill does not implement.
Error make_unsupported_error(std::string_view feature);

}  // namespace waybill::router
