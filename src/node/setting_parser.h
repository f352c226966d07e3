#pragma once

#include <string>
#include <string_view>

#include "node/setting_table.h"

namespace waybill::node {

// Every error names the setting.
Status apply_setting(Settings& settings, std::string_view name, std::string_view value);
Status apply_setting(const Setting& setting, std::string_view value);
// Applies "NAME=VALUE".
Status apply_assignment(Settings& settings, std::string_view assignment);
// Applies a TOML document with one top-level key per setting. Errors start with "<path>:<line>:".
Status apply_settings_text(Settings& settings, std::string_view text, const std::string& path);

// Returns the value in the form that apply_setting accepts.
std::string format_setting(const Setting& setting);

// Parses "name=host:port,name=host:port".
Result<replication::ReplicaSet> parse_members(std::string_view text);

}  // namespace waybill::node
