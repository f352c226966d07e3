#include "node/toml.h"

#include <fmt/format.h>

#include <boost/algorithm/string/join.hpp>
#include <vector>

namespace waybill::node {

Result<toml::table> parse_toml(std::string_view text, const std::string& path) {
  toml::parse_result result = toml::parse(text);
  if (result) return std::move(result).table();
  return make_error(ErrorCode::failed_to_parse, "{}:{}: {}", path,
                    result.error().source().begin.line, result.error().description());
}

Result<std::string> format_toml_value(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* integer = value.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = value.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* boolean = value.as_boolean()) return fmt::to_string(boolean->get());
  if (!value.is_array() || !value.is_homogeneous<std::string>()) {
    return make_error(ErrorCode::bad_value,
                      "expected a string, a number, a boolean or a non-empty array of strings");
  }
  std::vector<std::string> elements;
  for (const toml::node& element : *value.as_array())
    elements.push_back(element.as_string()->get());
  return boost::join(elements, ",");
}

Error locate_error(std::string_view message, const std::string& path, const toml::node& value) {
  return make_error(ErrorCode::invalid_options, "{}:{}: {}", path, value.source().begin.line,
                    message);
}

}  // namespace waybill::node
