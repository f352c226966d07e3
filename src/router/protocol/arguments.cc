#include "router/protocol/arguments.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "query/arithmetic.h"

namespace waybill::router {
namespace {

constexpr ErrorCode duplicate_field_code{40413};
constexpr ErrorCode missing_field_code{40414};
constexpr ErrorCode unknown_field_code{40415};
constexpr ErrorCode negative_value_code{51024};
// More than any command defines, so a longer list holds an unknown field among the first ones.
constexpr std::size_t max_field_count = 64;

}  // namespace

Arguments::Arguments(std::string_view path, DocumentView fields) : path_(path) {
  for (const document::Field& field : fields) add_field(field);
}

void Arguments::add_field(const document::Field& field) {
  if (entries_.size() < max_field_count) entries_.push_back({field});
}

ValueView Arguments::get_value(std::string_view name) {
  for (Entry& entry : entries_) {
    if (entry.field.name != name) continue;
    entry.is_read = true;
    return entry.field.value;
  }
  return {};
}

ValueView Arguments::get_typed_value(std::string_view name, BsonType type) {
  const ValueView value = get_value(name);
  if (value.type() == type) return value;
  if (!value.is_nullish()) record_type_error(name, value, document::get_type_name(type));
  return {};
}

DocumentView Arguments::get_document(std::string_view name) {
  return get_typed_value(name, BsonType::document).as_document();
}

DocumentView Arguments::get_array(std::string_view name) {
  return get_typed_value(name, BsonType::array).as_document();
}

std::string_view Arguments::get_string(std::string_view name) {
  const ValueView value = get_typed_value(name, BsonType::string);
  return value.is_missing() ? std::string_view() : value.as_string();
}

std::string_view Arguments::get_choice(std::string_view name,
                                       std::initializer_list<std::string_view> choices) {
  const ValueView value = get_typed_value(name, BsonType::string);
  if (value.is_missing()) return *choices.begin();
  if (std::ranges::count(choices, value.as_string()) > 0) return value.as_string();
  record_error(make_error(ErrorCode::bad_value, "BSON field '{}.{}' is '{}', expected one of: {}",
                          path_, name, value.as_string(), fmt::join(choices, ", ")));
  return *choices.begin();
}

bool Arguments::get_boolean(std::string_view name, bool default_value) {
  const ValueView value = get_typed_value(name, BsonType::boolean);
  return value.is_missing() ? default_value : value.as_boolean();
}

bool Arguments::get_boolean_or_number(std::string_view name, bool default_value) {
  const ValueView value = get_value(name);
  return value.is_number() ? value.is_truthy() : get_boolean(name, default_value);
}

std::optional<std::int64_t> Arguments::get_count(std::string_view name) {
  const ValueView value = get_value(name);
  if (value.is_nullish()) return std::nullopt;
  if (!value.is_number()) {
    record_type_error(name, value, "long");
    return std::nullopt;
  }
  const std::int64_t count = query::coerce_to_int64(value);
  if (count >= 0) return count;
  record_error(make_error(negative_value_code,
                          "BSON field '{}' value must be >= 0, actual value '{}'", name, count));
  return std::nullopt;
}

void Arguments::require_fields(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (!get_value(name).is_nullish()) continue;
    record_error(make_error(missing_field_code,
                            "BSON field '{}.{}' is missing but a required field", path_, name));
  }
}

void Arguments::ignore_fields(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) get_value(name);
}

void Arguments::refuse_fields(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    const ValueView value = get_value(name);
    if (value.is_document() ? value.as_document().empty() : !value.is_truthy()) continue;
    record_error(make_unsupported_error(fmt::format("option '{}.{}'", path_, name)));
  }
}

void Arguments::refuse_booleans(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (get_boolean(name)) refuse_fields({name});
  }
}

std::optional<document::Collation> Arguments::get_collation() {
  const DocumentView specification = get_document("collation");
  if (specification.empty()) return std::nullopt;
  Result<document::Collation> collation = document::parse_current_collation(specification);
  if (collation.ok()) return *collation;
  record_error(std::move(collation).error());
  return std::nullopt;
}

std::vector<document::Field> Arguments::take_unread_fields() {
  if (entries_.size() == max_field_count) {
    record_error(
        make_error(ErrorCode::bad_value, "{} has {} fields or more", path_, max_field_count));
  }
  std::vector<document::Field> fields;
  for (Entry& entry : entries_) {
    if (!std::exchange(entry.is_read, true)) fields.push_back(entry.field);
  }
  return fields;
}

void Arguments::record_error(Error error) {
  if (status_.ok()) status_ = std::move(error);
}

void Arguments::record_type_error(std::string_view name, ValueView value,
                                  std::string_view expected_type) {
  record_error(make_error(ErrorCode::type_mismatch,
                          "BSON field '{}.{}' is the wrong type '{}', expected type '{}'", path_,
                          name, document::get_type_name(value.type()), expected_type));
}

bool Arguments::has_unread_field() const { return !std::ranges::all_of(entries_, &Entry::is_read); }

Status Arguments::finish() const {
  if (!status_.ok()) return status_;
  const auto unread = std::ranges::find(entries_, false, &Entry::is_read);
  if (unread == entries_.end()) return {};
  const std::string_view name = unread->field.name;
  if (std::any_of(entries_.begin(), unread,
                  [&](const Entry& entry) { return entry.field.name == name; })) {
    return make_error(duplicate_field_code, "BSON field '{}.{}' is a duplicate field", path_, name);
  }
  return make_error(unknown_field_code, "BSON field '{}.{}' is an unknown field.", path_, name);
}

Error make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::command_not_supported, "{} is not supported by Waybill", feature);
}

}  // namespace waybill::router
