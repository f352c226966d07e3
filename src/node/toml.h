#pragma once

// Debian's package would otherwise expect its shared library.
#define TOML_HEADER_ONLY 1
#define TOML_EXCEPTIONS 0
#include <toml++/toml.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill::node {

// Errors start with "<path>:<line>:".
Result<toml::table> parse_toml(std::string_view text, const std::string& path);
// Returns a value in the form that apply_setting accepts.
Result<std::string> format_toml_value(const toml::node& value);
Error locate_error(std::string_view message, const std::string& path, const toml::node& value);

}  // namespace waybill::node
