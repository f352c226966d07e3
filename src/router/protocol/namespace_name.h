#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::router {

inline constexpr std::size_t max_database_name_bytes = 63;
inline constexpr std::size_t max_collection_name_bytes = 255;

// The collections of the config database are views of the catalog, computed by the router.
inline bool is_config_collection(std::string_view name) { return name.starts_with("config."); }

// These fail with invalid_namespace.
Status validate_database_name(std::string_view database);
// The result reuses the memory of `buffer`.
Result<std::string> make_collection_name(std::string_view database, document::ValueView collection,
                                         std::string buffer = {});
Result<std::string> parse_collection_name(document::ValueView name);

// For a name that the catalog will store. Drivers could not parse a list that holds another.
Status check_name_is_utf8(std::string_view name);

// Fails if clients may not create or change the collection `name`.
Status check_collection_is_writable(std::string_view name);

}  // namespace waybill::router
