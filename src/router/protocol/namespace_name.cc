#include "router/protocol/namespace_name.h"

#include <algorithm>

#include "document/text.h"
#include "messages/collection_metadata.h"

namespace waybill::router {
namespace {

bool is_forbidden_in_database(char character) {
  return character == '\0' || character == '/' || character == '\\' || character == '.' ||
         character == ' ' || character == '"' || character == '$';
}

Status check_name_is_string(document::ValueView name, ErrorCode code) {
  if (name.is_string()) return {};
  return make_error(code, "collection name has invalid type {}",
                    document::get_type_name(name.type()));
}

Result<std::string> join_name(std::string_view database, std::string_view collection,
                              std::string name = {}) {
  RETURN_IF_ERROR(validate_database_name(database));
  const std::size_t name_bytes = database.size() + 1 + collection.size();
  if (name_bytes > max_collection_name_bytes) {
    return make_error(ErrorCode::invalid_namespace, "namespace of {} bytes exceeds the limit of {}",
                      name_bytes, max_collection_name_bytes);
  }
  name.resize(name_bytes);
  database.copy(name.data(), database.size());
  name[database.size()] = '.';
  collection.copy(name.data() + database.size() + 1, collection.size());
  if (collection.empty() || collection.front() == '.' ||
      std::ranges::any_of(collection,
                          [](char character) { return character == '\0' || character == '$'; })) {
    return make_error(ErrorCode::invalid_namespace, "Invalid namespace specified '{}'", name);
  }
  return name;
}

}  // namespace

Status validate_database_name(std::string_view database) {
  if (!database.empty() && database.size() <= max_database_name_bytes &&
      std::ranges::none_of(database, is_forbidden_in_database)) {
    return {};
  }
  return make_error(ErrorCode::invalid_namespace, "Invalid database name: '{}'",
                    database.substr(0, max_collection_name_bytes));
}

Result<std::string> make_collection_name(std::string_view database, document::ValueView collection,
                                         std::string buffer) {
  RETURN_IF_ERROR(check_name_is_string(collection, ErrorCode::invalid_namespace));
  return join_name(database, collection.as_string(), std::move(buffer));
}

Result<std::string> parse_collection_name(document::ValueView name) {
  RETURN_IF_ERROR(
      check_name_is_string(name, name.is_nullish() ? ErrorCode{40414} : ErrorCode::type_mismatch));
  const std::string_view text = name.as_string();
  const bool has_collection = text.find('.') != std::string_view::npos;
  return join_name(messages::get_database_part(text),
                   has_collection ? messages::get_collection_part(text) : "");
}

Status check_name_is_utf8(std::string_view name) {
  if (document::is_valid_utf8(name)) return {};
  return make_error(ErrorCode::invalid_namespace, "the name '{}' is not valid UTF-8", name);
}

Status check_collection_is_writable(std::string_view name) {
  if (is_config_collection(name) || name.starts_with("local.") ||
      messages::get_collection_part(name).starts_with("system.")) {
    return make_error(ErrorCode::invalid_namespace, "cannot write to the reserved collection '{}'",
                      name);
  }
  return check_name_is_utf8(name);
}

}  // namespace waybill::router
